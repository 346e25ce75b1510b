# What stopped scaling

The goal is ten times the sources on up to 100 small nodes, at 80% or more of the capacity per core that six
nodes give, and a federation of 300 sites that comes back all at once. The first half of this page ran on one machine of 32
cores, most of it beside other heavy work, so we compared processor time and took rates as hints. From
[Real machines](#real-machines) on, each node had a virtual machine. This page is about the first version, and [growth.md](growth.md) goes on from it.

## A reconnection took the cluster down for minutes

300 hosts, each a network namespace behind a delay, fed six nodes. We dropped all their packets for 60 s, let them
through again, and killed a node half a second later. Each host then had up to 64 small live writes waiting. The
cluster refused questions about nearly every shard until we gave up, over five minutes later, and its nodes
did not finish stopping. The headline's two-hour backlog had never shown this: it is few large writes, in their own lane.

We blamed TLS handshakes, and began to design against them. A dump of the goroutines showed otherwise. One shard had
900 barriers waiting and another 1,319, each with a list of open batches. Every barrier made its peers answer for every
open batch, and every answer was held against every barrier. Barriers time out in ticks, and the ticks stood in the same
queue, so none did. More slowness brought more barriers.

| after the links return | questions refused | the cut's readings are in after |
|---|---|---|
| as it was (load average 160 to 230) | for over five minutes | not seen |
| beyond four barriers a shard, queries share the next (f379744) | 133 of the checkers' requests, and ours for 20 s | 21 s |
| and for each core, 64 writes at a time and 400 handshakes a second (2f6f6cd) | none | 97% in 4 s |

The last row is two runs and the others one. The last two rows had a quieter machine (load average 20 to 60). After the first fix, a node spent 25% of its time on handshakes
and 21% on timers, which every write in progress keeps; so the first guess was the second bottleneck. The last two
limits went in together, and we do not know each one's part. Their price is that a client that needs a new
connection in those seconds waits behind the crowd.

A shared barrier must begin after the last query that joins it, so it gets its id only when it is first sent. The test
for that fails if an earlier answer is accepted, and the seeded simulation runs with limits of 1, 2, 4 and 8.

The first runs with 300 hosts also reported 144 wrong answers. The benchmark was at fault: a host judged whether its site was
loaded by one machine, and skipped the last minutes if that one was silent. The sites named in the failures were
those whose hosts had loaded nothing. It now looks at 32 machines (ba0ab72).

## Heartbeats

Every node sent every peer a heartbeat, at most 333 a second in all. That was half of an idle node's cost, and at 96 nodes the cap
meant that a frozen peer was suspected after up to 385 ms, against a goal of 250 ms for the whole stall. But suspicion matters only
to somebody who waits. Now a peer that owes a reply gets a heartbeat every 30 ms, and the others take turns (3e3c96d).

| share of a core, idle | 6 nodes | 24 nodes |
|---|---|---|
| always quick | 10.5% | 12.5% |
| quick when a reply is owed | 6.1% | 7.6% |

The price: each node learns of a frozen peer by waiting for it once, or within 1.6 s. The rest of the idle cost is wake-ups, such as the replicas'
50 ticks a second. It hardly grows with the cluster, and we left it.

## Who shares shards with whom

Founding spread each node's 36 seats over as many partners as it could, so that a failed node's load would fall on many. At 96
nodes that is up to 72 partners. Three pairs of failures in four then stop a shard, and no two shards' barriers or status messages
share a frame. Founders are now dealt into groups of 8 to 15 (548780c): 7 partners, and one pair in 14. A failed node's load falls on seven others, which is
more than the five of the design size. This rests on that arithmetic; we did not time the two.

Moves wear the groups away, so ties between moves now go to nodes that are partners already (ec3edd7). That is not always better:

| mean partners after growing | first move found | known partners first |
|---|---|---|
| 16 to 48 nodes, all at once | 16.6 | 6.8 |
| 48 to 64, one at a time | 9.4 | 11.2 |
| 96 to 97 | 7.7 | 7.3 |

We kept it for the better worst case. The same change lets the leader skip seats that cannot gain: planning for 96 settled
nodes, twice a second, fell from 13.8 to 3.3 ms.

## Uneven nodes

A slice went to the emptiest shard, and ties to the lowest number. With fewer slices than shards, the low numbers were now the first groups:
20,000 machines on 96 nodes gave one node 8.2 times the mean disk, and 3 to 6 times the mean processor time. With the
nodes' loads counted too (c6565a3), 40,000 machines gave 1.07 for the disk.

We expected the largest site, which is also the most popular, to make a hot node. It is cut into slices on different nodes, each with three
replicas to choose from. In small questions the busiest node did 1.1 times the mean on 6 nodes, 1.3 on 24 and 1.6 on 96. The last
was a run of seconds with only eight askers, so chance and the leader's work are part of it.

## 400,000 machines, coming and going

| found | how | change |
|---|---|---|
| 620 MB of a node's heap were old name tables. A declaration of 5,000 machines copies all 1,024 pages, and 256 snapshots were kept. | heap profile | Snapshots are also dropped by what their changes copied: 92 MB (8f8a86c). |
| One new machine voided eight days of its slice's summaries, for every metric and reduction. | reading the code | A page carries a checksum of the sources alive in its time (c6565a3). The first version forgot that windows may overlap (468733d). |
| The first answer to name a new machine ranked all machines again, under a lock that every answer took. | reading the code | Small answers compare names instead, and readers take no lock (c6565a3). |

## Real machines

A question about every site costs in proportion to the sources. Ten times the sources and ten times those questions is a hundred times
the work, which 100 nodes cannot do. So the simulator got `--grids`: copies of one federation, with no question spanning two. That holds
each question's size equal, and is hard on us, since a grid's 25,000 machines lie scattered over all nodes. We report the single federation too.

Nodes had two cores, and their traffic went through tunnels on those cores. Rates are of `lacuna bench growth --steps mix`, one run each
unless two are given; repeats differ by about 5%. The scans got faster meanwhile, so only figures in one row compare.

Machines matter as much as code: six nodes answered 363 a second with the others quiet, and, at a later commit, 277 with fifteen more such clusters
busy. So the six-node figure that we publish comes from the machines of the 96, all busy.

### Hedges

On one machine, a saturated question about every site had made 141 hedges at 96 nodes. We took them for hedges against slow parts. Fixing
those helped little, and the collapse came from the other kind.

| change | size | before | after |
|---|---|---|---|
| a part is slow only once half of the others have ended, and at twice their time (214d95b) | 6 nodes, hedges in 2,100 `light` questions | 153 | 1,236 |
| a hedge is charged 1 ms a shard, and earns no credit; fewer heartbeats in long calls (f114c25) | 24 nodes, hedges in 12,000 questions of the mix | 7,454 | 2,264 |
| an old part sits out a silence half as long as its age (c7833c1) | 96 nodes on 32 machines, hedges in 800 `week-hourly` questions; their rate | 403,925; 30 | 8,867; 48 |
| | the rate of the mix there | 345 | 473 |

Other commits lie between the two sides of these rows. In the last run the benchmark called one answer wrong, for having two sources too many: an earlier
step had added machines to that archive, after which answers cannot be checked.

The first row went the wrong way. Large parts had been using up the credit, and now tiny ones, which cost next to nothing by the estimate,
got it. Each node may still spend a second's worth at once, which shows in short runs.

The collapse was a loop. A saturated node misses a heartbeat now and then, a part that waits for seconds is sure to see one missed, a hedge
against a suspected node had no limit, and the hedges were hedged. A young part is still hedged at once, so a frozen node stalls small questions no longer than before.

### Large questions in small parts

A node ranked work by the cost of its own part. With more nodes, the parts of a large question became light, and queued with small questions: at
equal load for each node, low-priority time fell from 17% of the machine on 6 nodes to 6% on 15. A part now ranks as at least a sixth of its
question (1faf279). We did not time this apart.

### Messages

At 96 nodes a question sent 230 packets. A part costs a request, a reply and a barrier, and the tunnels took half as much CPU as the node itself.

| change | 6 nodes | 24 nodes | 96 nodes |
|---|---|---|---|
| a barrier asks one peer, and the other only at the next tick (3afc27d) | 275 to 269 | 704 to 762 | |
| up to four slices of a site on one shard (7819c0b) | 374 to 363 | 898 to 977 | |
| the same, `light` alone | 1,465 to 1,622 | 3,818 to 5,097 | |
| small parts are gathered on fewer warm replicas, and cause fewer heartbeats (9561bc0) | | 772 to 807 | 1,787 to 2,066 |

- Asking one peer gives up the quicker of two answers, and costs up to 20 ms once when that peer freezes.
- We had put a site's slices as far apart as possible, for fear of hot nodes. Together, they raised the p99 of saturated `light` questions
  (276 to 406 ms on 6 nodes, 365 to 525 on 24) while the median fell. Under the skewed mix the busiest of 96 nodes does 1.2 times the mean, so balance
  still ignores popularity. The 3.1 times that we had seen came from a short run with eight askers.
- The last row raised capacity, but the run with a storm and a kill that followed had about twice the p99 of the one before it, on 24 nodes and on 96. It
  came soon after a restart, and part of its backlog had been sent before. We did not find out which of the three was the cause.
- An idle node sent 210 frames of statuses a second, since each shard kept its own time. They now go together (f1debcf). We did not time this apart.

### 300 real hosts

The reconnection that we thought solved came back, with 200 questions a second beside it and a node's machine destroyed. For over ten seconds, work of normal
priority filled the five nodes that were left, and large questions, which run below it, timed out. `lacuna check` found a broken promise: a declaration got 503, because no
leader was elected within 5 s. Each node had accepted 12,000 connections by the end, about 2,000 of its writes had been abandoned, and 400 handshakes a second for each core
was evidently too many where packets are dear. We have no profile of those seconds.

| handshakes a second for each core | questions that failed | p99 of `light` | longest declaration | P7 |
|---|---|---|---|---|
| 400 | 226, some with 503 | 4.3 s | 7.3 s | broken once |
| 100 (808a413) | 22, all timeouts | 2.0 s | 3.3 s | kept |

Each is one run, and the second had a freshly loaded archive, so this does not prove the cure, and no test in the project reproduces it. The nodes were still saturated
for half a minute. The simulator's sites open a connection for each of up to 64 waiting writes; a client that sent those over a few connections would be the next thing to try.

## What still grows with the cluster

- A question scattered over the cluster costs a part on most nodes, however little each has to do. That is most of the gap to 80%: the nodes' own
  CPU for a question is 1.5 times that of six nodes, and the tunnels take the rest. With large questions it is 1.12 times.
- It also waits for the slowest of those nodes, so at equal load for each node, the p99 at 96 nodes is several times that of six.
- A declaration reaches every node, twice. Its cost is in proportion to the nodes, though declarations that come together share it.
- The node that is asked puts the whole answer together, however many others scan.
- Every node holds the whole inventory, and connections to all others: about 50 MB of buffers at 96 nodes.

On one node's sockets, replica frames and their bare TCP acknowledgements were about 40% of the packets, and heartbeats 30%. We would next answer a barrier on the
connection that asked, and let heavy parts share barriers. [Both were built later](shared-barriers.md). Placing the sites that are asked about together on one group of nodes would gain more,
but the archive does not know which those are.
