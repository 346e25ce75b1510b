# The inventory: results through Raft, and a copy on every node

## The problem

Every write and query looks machines up, up to 400,000 of them change all day, and neither reads nor
writes may depend on a leader. A stale copy must still never deny a machine that exists, or call an
answer complete that a new source would change.

## What goes through Raft

| option | for | against |
|---|---|---|
| every node a Raft member, most without a vote | the library does the copying | a restarted node applies nothing until it hears from a leader, and a barrier cannot bring a peer up to date |
| requests in the log, decided by each node | small entries | every version of the program must decide alike for ever, placement included |
| **results in the log, and a ledger on every node** | a committed change can come from any peer; applying decides nothing | the leader plans one change at a time |

This was settled by argument. To lift the limit of one change at a time, the leader puts all waiting
declarations in one. On six processes of one busy machine, with 400,000 machines declared, one client made
107 declarations a second (median 9 ms), and 64 clients 2,944 (median 22 ms, p99 31 ms). One-site queries
beside them had a p99 of 3.9 and 5.8 ms.

## Selection

Snapshots share whatever a change leaves alone, and each slice of 256 machines indexes its own labels on
first use. A global index would have to be rebuilt or locked at each declaration. The plain alternative,
testing every machine, is kept as the twin in `select_test.go`. With 40,000 machines:

| selection | every machine | by slice |
|---|---|---|
| the largest site | 1.1 ms | 0.002 ms |
| `{gpu=~"a.*"}` | 8.0 ms | 0.6 ms |
| `{gpu!="a40",rack=~"r[12]\\d"}` | 10.5 ms | 1.0 ms |

A regular expression on machine names still tests each name: 1.4 ms. With 400,000 machines, planning,
encoding and applying one new machine takes 0.28 ms. It allocated 1.35 MB until the compressor was pooled,
and 0.15 MB since. The whole inventory is 4.6 MB, and loads in 0.5 s.

## Starts that falsify nothing

A source must be known everywhere before its start, and no delay has a bound.

- *A margin*, such as starting a second late, fails whenever the delay is longer.
- *Show the source at once with a provisional start, and move the start later.* One query then misses the
  source and a later one counts its tail, so `missing` grows.
- *Hide it until a second change fixes its start.* That change can be delayed as well.
- **An intent that makes affected queries wait.** The delay of the second change then costs time, not truth.

The price is two commits for a declaration. Also, if the Raft group loses its majority between them, queries
that match the announced sources and reach past their start get 503 until it is back. The first version let a
query go on at the next revision. That is wrong on a stale node, whose next revision may be another intent, so
it now waits for a snapshot with no intent that concerns it.

## What constant change broke

Declaring twenty times a second during a crash made queries fail on 37 of 48 shards. Both survivors had passed
their barrier with the dying node, found its inventory behind, and waited to sync with it. Without declarations
there is no such sync, so no earlier test had met it. A replica now gives the sync 100 ms and runs the barrier again.

## Retirements that lose a race

The first version checked every end, saved them as facts, and replied 409 if one lost a race in between. I took that
race to be too rare to matter. The first run of `lacuna check` across moves, 35 seconds long, lost it: a retirement was
refused for one stream, and the machine's other stream kept its End fact and refused readings for ever.

Holding writes back through the inventory before the check would have made the race rare, but not closed it, and would
not have helped when the leader dies after saving. Instead an End fact now has an attempt number and can be lifted,
which still merges in any order. One rule of replication had to yield: a lagging replica may hold an End and a later run
as settled at the same time. Without the fix, `TestRetirementThatLosesARaceLeavesNothingBehind` failed on its first machine.

## Use a change before it is synced

At first a node synced each change before it showed it. On a disk of 20 operations a second, with three declarations a second,
the node said that it was ready and refused 85 requests: each waited for several of its own fsyncs in a row.

| option | verdict |
|---|---|
| call the node not ready once a barrier has waited 1.5 s | Not built. It would excuse the refusals, and not end them. |
| show a committed change at once, and sync it meanwhile | Chosen, in 45c6664. A failed disk already worked that way, so acknowledgements and barriers already went by the durable revision. |

Our first version moved the refusals to the healthy nodes, 8 in 105,129 requests. A refresh took its own first reply, made before its
save, as final, and so waited for the slow node. Since 748e7f8 it asks again. The same faults then refused none of 103,435.

## A limit on its size

Only sites and metrics were counted, so a write token could declare until every node ran out of memory. A count of machines would not do: one
machine can take 400 bytes or 230 KB. The limit is on an estimate of bytes, which each slice keeps for itself.

| shape | heap, bytes a machine | estimate |
|---|---|---|
| one stream | 372 | 499 |
| 50 streams | 5,734 | 8,337 |
| a label of 1,000 bytes | 1,406 | 1,497 |

It is a constant and no share of memory, because whichever node leads must decide alike. One limit for all would let one site's sender stop every
other site's declarations for 90 days, so a site has its own. What the replicas keep for each source is not counted.

## A refusal waits for its batch

The leader refused a declaration as soon as it conflicted with an earlier one of its batch, which was not yet committed. The producer then looked for
the machine, found none at its site, and took it for another site's: a relay renamed a machine for no reason, in one of about 30 runs of its
tests. With four rivals for each of 50 names, 147 of 150 conflicts came before their cause could be listed.
