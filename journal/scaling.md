# What stopped scaling

The goal is ten times the sources on up to 100 small nodes, at 80% or more of the capacity per core that six
nodes give, and a federation of 300 sites that comes back all at once. Everything here ran on one machine of 32
cores, most of it beside other heavy work, so we compared processor time and took rates as hints.
`lacuna bench growth` was written for this. The figures of today are in [performance.md](../docs/performance.md#growth).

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

## What still grows with the cluster

- A declaration reaches every node, twice. Its cost is in proportion to the nodes, though declarations that come together share it.
- A question about every site costs in proportion to the sources. Ten times the sources and ten times those questions is a hundred
  times the work, so that reading of the goal cannot be met by any number of nodes near 100. We compare the cost for each source asked about.
- The node that is asked puts the whole answer together, however many others scan.
- Every node holds the whole inventory, and connections to all others: about 60 MB of buffers at 96 nodes.

## The next bottleneck

The goal of 80% is missed, and 96 nodes on 32 cores collapsed under 100 questions a second. Part of that is the method, since
the idle nodes alone took 12 cores. But a saturated question about every site made 0.9 hedges on 6 nodes, 21 on 24 and 141 on 96, and
cost 1, 1.25 and 1.6 times as much. Each node may spend a second on hedges at once, a hedge against a suspected node has no limit, and
hedges are hedged in turn. We would first try hedging a slow part only once half of the others have answered. That is not built, and
we have not shown that hedges are the cause.
