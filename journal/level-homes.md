# Level homes, hot sites, and growth under load

## The problem

A cluster that had grown from three founders to 48 nodes bore under a third of linear growth. The work of a question hardly grew. Its spread was the loss: moves left some nodes
home to three shards and others to none, and the router gathered every wide question on the same 27 or so nodes.

## Method

40,000 machines at 300 sites, with eight days of one metric, were loaded into three nodes in three zones, and the cluster grown to each size. The nodes were processes on four cores of a busy
host. Eight askers put the benchmark's level mix in JSON to random nodes. *Cost* is the processor time of all nodes for a question, less idling. *Busiest* is one node's over the mean.
A *rate* is 4 cores × nodes ÷ (cost × busiest), so it is computed, and no node had cores of its own. Costs differ by up to a third between runs, and 48 processes on four cores cost more than they would apart.
The answers of these runs were not compared with the truth.

## Each change by itself

One program with switches, one run of 2,000 questions each, before running totals:

| | nodes | cost, ms | busiest |
|---|---|---|---|
| the first seat is home | 24 | 23.0 | 1.44 |
| **level homes**, and hot sites | 24 | 19.3 | 1.19 |
| level homes, gathered on the same nodes | 48 | 20.4 | 2.28 |
| level homes, gathered with ties drawn at random | 48 | 22.9 | 2.34 |
| **level homes, not gathered**, and hot sites | 48 | 20.7; 24.5 in another run | 1.30; 1.37 |

I had expected the draw to keep the gain of gathering and lose its harm. But gathering begins with the nodes that are warm for most shards, and those are always the same. It is deleted.

A shard's record now names its home and stand-in, and the leader levels them by the shortest chain of exchanges. A prototype computed them from the seats on every node, which needs no stored field.
But each move could then have changed homes anywhere, and each change costs a cold cache. The mover's own rule for first seats is deleted too.

### One zone for a wide question

A zone holds one copy of each shard, so a question that every replica has cached can go to a third of the nodes, and a draw of the zone keeps that level. 5b570d7f builds it, for clusters whose nodes can cache all
their files, and the next commit removes it. With running totals, 1,500 questions, and each design warm:

| nodes | homes: cost; busiest; packets | one zone |
|---|---|---|
| 6 | 10.0, 11.7; 1.07; 20 | 10.1, 10.2; 1.10; 19 |
| 12 | 10.5; 1.10; 29 | 10.8; 1.20; 23 |
| 24 | 12.1; 1.19; 42 | 12.1; 1.45; 32 |
| 48 | 10.3, 13.3; 1.35; 47 | 12.6, 11.3; 1.51; 38 |

A fifth fewer packets saved no time that could be measured, and every replica had to keep running totals. On a real network, where packets cost more, it may be worth another try. [A better measurement](even-load.md) found a gain.

### A hot site

A third of the small questions were about the largest site, which lies on four shards. These are the busiest node over the mean:

| nodes | 12 | 24 | 48 |
|---|---|---|---|
| homes only, in four or five runs | 1.9 to 3.0 | 3.7 to 5.7 | 5.7 to 8.7 |
| any replica of a hot site, in two runs | 2.3; 2.7 | 2.9; 3.4 | 3.4; 5.9 |

So it gains only from 24 nodes on. Moves keep to nodes that share shards already, so a site's replicas overlap, and a node that holds two of its shards is asked for both. Choosing the replica that has been given least would
mend that, and is not built. Heat goes by a question's first slice and not by shard, so that the other sites of a hot shard stay in one cache.

## Together

Three runs of each program in turn, with 4,000 new questions at each size. The later program, c8167660, also has running totals, which lower the cost but leave the fan-out as it was.

| nodes | 3 | 12 | 24 | 48 |
|---|---|---|---|---|
| 448d370c: cost | 10.4, 12.2, 11.8 | 13.8, 15.5, 15.0 | 17.9, 18.4, 17.7 | 19.5, 19.3, 17.0 |
| busiest | 1.01 | 1.13, 1.05, 1.09 | 1.44, 1.35, 1.45 | 2.50, 2.13, 2.55 |
| of linear growth | | 68, 75, 73% | 41, 49, 46% | 22, 30, 27% |
| c8167660: cost | 7.6, 7.8, 6.7 | 9.2, 12.1, 10.0 | 9.2, 11.6, 9.9 | 10.7, 12.3, 11.4 |
| busiest | 1.02 | 1.15, 1.18, 1.14 | 1.22, 1.22, 1.27 | 1.33, 1.42, 1.39 |
| of linear growth | | 75, 56, 59% | 70, 56, 54% | 55, 45, 42% |

**The goals of 85, 80 and 70% are missed,** and 12 nodes are no better than they were. The larger loss is now the cost, which grows by 1.2 to 1.7 times. The rest is the heat of large sites, and the
chance by which wide questions fall on the asked nodes, whose text is much of their cost.

## From 3 nodes to 12, under load

40 questions a second went to two founders in an open loop, beside `lacuna check`, while nine nodes joined at once. One run killed the third founder during the moves, and another a newcomer, each for five seconds.
No question failed, and the check found every promise that it tested kept.

| the newcomer's run, ms | before | during the 10 s of growth | after |
|---|---|---|---|
| small questions: median; 95% | 2.7; 6.4 | 5.5; 55 | 2.9; 7.0 |
| every site's week: median; longest | 31; 53 | 54; 562 | 33; 63 |

Nine starts and all the copying shared four cores with the questions, so this says little about separate machines.

**Work that rises a minute later is merges that were due anyway.** When the founders still had up to twice as many files as days, the newcomers copied those. A node waits 45 s for calm and looks once a minute,
so all nine began to merge in the same second: work went from 1.3 cores to 3.8 for under ten seconds, and 2,600 files became 1,850. When the founders had finished their merges first, it stayed between 1.0 and 1.3 cores throughout.
A node merges on one core, and gives way to questions, so nothing was changed. I had suspected the scrub, which also begins after a minute.

## Three data centres

With round trips of 40, 60 and 80 ms, [a calendar step](calendar.md) of two pieces took 128 ms in the nearest centre, and one of four 213 ms. Both now take 86 ms, which is two round trips.

A declaration still takes about six, and half as long again if the leader is in the farthest centre. Five are in its design: the inventory's barrier, and then a commit and a spread for the intent and again for the change.
The barrier could go if the leader checked the revision that was vetted. Three would need an intent that is a lease and not an entry in Raft, on which [no wrong answer](../docs/internals/inventory.md#a-new-source-falsifies-no-answer)
would then rest. [The first was built later](even-load.md#declarations-across-data-centres).
