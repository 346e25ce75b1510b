# Whole nodes under seeded faults

## The problem

The replicas' simulation has no inventory, ingest, queries or expiry, and `lacuna check` on real machines gets through a few
dozen faults in an hour, one at a time. The first release had faults in between: a move beside a lost disk, a full disk beside a
declaration, two wrong clocks, a copy of the data folders. Each needs two or three things at one moment.

## Options

| option | why not, or why |
|---|---|
| put the inventory and queries into the replicas' simulation | It would replay exactly, but every package would have to be rewritten without goroutines, and Raft's library cannot be. Not built. |
| `nodetest`, on loopback and in real time | It exists. A fence-out costs 30 s of waiting, and on a busy machine a late heartbeat looks like a fault, so P7 cannot be judged. |
| **the real nodes under `testing/synctest`** | Work takes no virtual time, so a busy machine changes no time-out. The check's load and judge are used as they are. It does not replay exactly. |

The product needed a clock and a file system in `node.Config`, and two changes for virtual time. The transport's uptime began
at the start of the process, outside the bubble. And time stands still while anyone waits for a `sync.Mutex`, so the one lock that
is held across calls to other nodes is now a channel.

Raft's stores stay on real files, since bbolt maps its file. They are copied and wiped with the rest, but never fill up.

I expected virtual time to be nearly free. It is only 4 to 5 times faster than real time, on one core, at 40 writes and
questions a second. The profile is flat: the work is real. A broken cluster costs far more, because each failing query is retried every
5 ms while seats move. Runs that had found something took over 5 minutes, until the load was limited to 50 waiting requests.

## What finds faults

All on the first release's logic, with those changes and the busy loop below fixed. No step of the test names a cause.

| schedule | faults left out | seeds | what failed |
|---|---|---|---|
| one fault after another, each at a random node | clocks, copies | 61 of 4 episodes | none of the known faults; 4 were cut off as too slow |
| bursts at one moment, each to another node; half of them just as a node logs something | clocks, copies | 31 of 12 | a shard stops for good after one lost disk beside a move: 2. An answer on an old inventory: 1. Too slow: 2 |
| the same, with freezes, and a third of the episodes piling up on one node | clocks, copies | 63 of 10 | a shard stops for good: 16. Too slow: 1 |
| the same | those, lost disks, moves, restarts and power | 37 of 10 | no old inventory at a full disk |
| the same, and in half of the seeds a tenth of the writes give way to retirements | the same | 61 of 10 | an answer on an old inventory: 7 |
| the first | none | 8 of 4 that ended | a wrong clock expires everything, or a day early, or has good readings refused: 5 |
| the last | all but copies, moves, restarts and isolation | 4 of 2 | the inventory's leader panics: 1. An earlier try of that seed was too slow |

- A stopping node takes seconds, and at first that kept a burst's later faults from coming with the earlier ones. Now a crash only
  cuts the sockets and copies the disk, and the goroutines are stopped after the burst.
- Copies did no harm until they were started as an operator would, with `--peers` naming only the founders.
- The other outcome of a move beside a lost disk, in which readings vanish and nothing stops, was **not** seen. It needs four nodes in
  four given states within a few round trips. The replicas' simulation has it.

## What else it found

| fault | how it showed |
|---|---|
| A write ignored the pause between its rounds while a silent origin was pending. Two shards of one request then woke each other without end. | Virtual time never moved again, and 12 of the first 26 seeds never ended. In real time it only burns a core. |
| With `partial=true`, the Go client returned the blank answer of a node that was itself cut off. | P7, in about one seed of 20 |
| A leader that was cut from two of its three peers kept Raft's quorum through the third, and could acknowledge no declaration for as long as that lasted. It now hands over to a voter that can. My first fix let Raft choose the voter. It passed its own test, and failed 3 of 5 replays, because Raft picked one that was out of reach. | P7, in 2 seeds of 222 |
| The importer took three equal losses in turn for two collectors, and called them complete, although `--period` was given. | a silence that was no hole, in 1 seed of 85 |
| A new assertion panicked when a barrier had spared a peer whose seat then moved. It was on the main branch for two minutes. | 7 of 17 seeds |
| A restore knew nothing of terms, and was refused for any machine that had two. | the check's own test, before terms were released |

The last long run had every kind of fault, levels and terms: 74 seeds of 6 episodes, with no violation.

## Mistakes in the judge

These never showed in 400,000 requests on real machines.

- It took `expired` through the failover client for proof that a fact was never saved. An earlier, hidden try had saved it before midnight.
- It held that a version which one declaration was told cannot hold another that was told a later one. They are committed together.
  The old rule stays for declarations that are quicker than an election.
- It forgot a seat's former holder, which a shard needs until it has handed over.
  That excuse ends once the shard's three replicas have been seen to serve, or a node that was replaced long ago would excuse any failure.
- It allowed nodes 5 s to learn of a horizon, though one that is cut off cannot. And it did not look at the horizon after the last request.

Declarations, and writes of a future time, get 503 while most clocks are wrong. That is [the design](clocks.md), so it is excused
while two or more are. So is a 503 for a question about a day that is just expiring.
