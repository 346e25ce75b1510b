# A node with the old node.pem called a new admin token unknown

**Found by** a tester of [the 503 for a new admin token](new-admin-token-is-unknown-at-first.md). f8b9c46 has the 401 too.

**How it showed.** After `lacuna init` had replaced a lost token, the new `node.pem` had reached one follower of three nodes. That one gave 503. The others gave 401,
"ask an administrator to run lacuna token create", to the only administrator. Clients do not try again after a 401.

**Cause.** A node knew the inventory's tokens and the one in its own file, and took that for all that the cluster knows.

**Fix.** Before it calls a token unknown, a node asks its healthy peers which admin token their files name (`inventory/keeper/admin.go`). If one names this token, it gives 503.
The same processes then gave 503 on all three nodes, and 401 for a wrong token. Where no node in reach has the file, 401 is the truth, and its text names the file.

**Tried before.** The first repair changed only that text and the manual, for fear that strangers could cause calls between nodes. But an unknown token already costs a refresh,
and the new calls are shared in the same way: one round at a time, however many ask. 503 for every unknown token would have clients with a wrong one retry without end.

**Test.** `TestEveryNodeKnowsOfAnAdminTokenThatOneOfThemHas` fails if peers are not asked.

**Cost.** The 401 for an unknown token takes one more round trip, and up to two seconds beside a peer that has just frozen. A peer of an earlier release does not know the call, and counts as silent.
