# Copies, moves and forks

## A copy reached the original

A copy of the data folders has the cluster's id and credentials, and its inventory holds the real addresses. Started
elsewhere, it found a real node that its `--peers` left out, and passed on its "moves". The real cluster never served again.
A copy and a moved cluster have the same disks and command lines, so the rule must be right for both.

| option | verdict |
|---|---|
| a flag for rehearsals, which draws a new cluster id | The slip is to forget it. |
| a new id whenever the address differs | A single node could no longer move. |
| peers refuse a name that still answers at its known address | Kept, for a clone with an unchanged command line. Alone it fails whenever the original is stopped, as it is for copying. |
| a node at a new address dials only its `--peers` | Needed, but once the copies have recorded their addresses they dial the rest. |
| **that, and a leader that finds nobody at home first drops every address** | The copy never learns the way back. `TestACopyNeverDialsTheOriginal` counts dials, and finds none. |

The price: if all nodes named in `--peers` move and another stays, that one needs the new `--peers`.

One former address decided whether `--peers` counted, so a second move brought the first address back. The last 32 are kept.

## The inventory could fork

The suspicion was right. A node without a vote learns a revision; the two voters that held it are wiped; the third leads, and
gives the same number to another change. `TestANodeWithARevisionThatTheVotersLostIsKeptOut` does that, and two machines get
one id. Nodes compared only numbers, so nothing would have noticed.

Preventing it means hearing from every member before leading, and one dead node would then stop all declarations. Raft's term
cannot name a history either, since wiped voters reuse terms. So each reign draws a random id, and nodes compare it when they
connect and when they apply a record. The odd node is kept out, and says why. Two wiped disks are beyond the promises, so it is not mended by itself.

That reasoning missed that voters need not share a shard. In a cluster of groups or cells, most of them can be wiped with no shard losing two
replicas, and an acknowledged declaration would then be overwritten. Hearing from every member is not needed against that: an acknowledged
revision is on two holders of every shard, so a new leader first hears enough of one (`keeper/succession.go`). Requiring all three holders would
keep a cluster of three from starting with one node dead, so two of every shard will do as well. The rule is tested alone, and not on such a cluster.

## Failed saves

`SyncWith` returned nil after a failed save on either side, and a barrier shows only durable revisions. A node with a full
disk therefore never found a plan stale, and left acknowledged readings out of a complete answer.

An honest error made a new fault: disks fill together, the horizon moves daily, and no node could then answer. So the ledger
holds room back in a spare file. It also counted nothing as durable after a start on a full disk, though it had just read it there.

Three failures are still ignored on purpose, each with its reason in the code: Raft's apply and the reply to a push, where
the durable revision tells the truth, and the record of the time.
