# A new admin token got 401 from nodes that were ready

**Found by** following the manual's procedures on real processes, with no retry that the manual does not ask for.

**Showed as.** After `lacuna init`, a stop of all nodes and a start with the new `node.pem`, all nodes said that they were ready. The next command,
with the new `admin.token`, got 401: "this archive does not know the token; ask an administrator to run lacuna token create". That hit securing a
cluster and locking a thief out, where no other administrator exists. The earlier tests repeated their first command until it succeeded, which hid it.

**Cause.** The inventory's leader records that token, and nodes are ready before one is elected.

**Fix.** A node answers 503 to a token that the inventory lacks, if it is the one of its own `node.pem`. Clients try again after that. Revoked admin tokens
stay in the inventory, so they still get 401.

That was not enough: `lacuna token revoke` gave up after 1.5 s, like a command that only asks. It and `token create` wait for 30 s, like the commands that change machines.

**Tests.** `TestSecuringAClusterThatBeganOnLoopback` and `TestLockingAThiefOutAtOnce` failed without the first change, and the latter without the second. `TestIdentify` has the rule.

**Cost.** Without a quorum, those two commands take 30 s to fail.
