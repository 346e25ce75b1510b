# Credentials in one step

## The problem

A cluster must be safe across machines by default. If that takes more than one command, operators look for
the flag that turns it off, and a node must still join with one command.

## Choices

| question | rejected | chosen |
|---|---|---|
| Node certificates | One for each node. Joining would need the CA's key or an enrolment protocol, and without revocation it buys little, since any node can rewrite the inventory. | One `node.pem` for all, verified by the CA and a fixed name. A removed node's key stays valid. |
| Host names for clients | The CA's key on every node, which then certifies its own addresses. A browser that trusts the CA would trust any node for any site. | `lacuna init --host`, which can be run again. |
| Tokens | Signed tokens, which need no lookup but a list of revoked ones anyway. | Random secrets whose hashes are in the inventory. With 130 random bits, one SHA-256 is enough. |
| The first admin token | A secret in the nodes' configuration, which could not be revoked. | Its hash is in `node.pem`, and the leader enters it in the inventory unless it has ever been there. So revoked tokens are remembered. |

A token that a node does not know may be new, so the node runs the inventory's barrier before it says 401.
All waiting requests share one barrier, which keeps a flood of bad tokens from becoming a flood between nodes.

These were settled by argument, not by measurement.

## A revocation that a node has missed

A token was checked once, against the inventory in hand. A node that was behind then fetched the newer inventory for the query's own
barrier, and answered a token that this very inventory revoked: once in 2,250 uses, on a node with a slow disk.

A read now checks its token again just before it replies, which needs no message. Changes passed no such barrier: a node that
was just back in touch let a revoked token write, retire a machine and create an admin token.

| option | cost before a write, six nodes in one process on a busy machine |
|---|---|
| a barrier for each | 471 µs, and a message to every member |
| replicas compare revisions with the origin | none, but it changes the replication protocol, and every declaration would send writes back |
| **a lease of two seconds from the last barrier** | 95 ns. A revocation waits two seconds if a member is away |

`BenchmarkKnowingATokenIsCurrent` measures both. A renewal asks only one shard's holders.
A lease alone still let a thief open a request, wait for the revocation and
then send the body. So it is checked after each piece of the body, and the leader checks again as it plans a change.

Status, metrics, label names and the groups of a partial answer pass no barrier, so a node that was cut off still showed them to a revoked token. They
now need the lease too. Alone, that would leave an operator without `lacuna status` just when most nodes are down. Trusting requests from loopback
fails behind a proxy, so the exception is the token that the node's own `node.pem` names, which can be withdrawn without a quorum. A scrape of such a
node fails, and the alert on `up` fires.
