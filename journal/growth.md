# Cells, and 96 nodes again

**Problem.** For each core, 96 nodes of [the first version](scaling.md) gave 69% of what six did as one federation, and 36 to 47% as 16
regional grids. The goal is 80%. [performance.md](earlier-figures.md#growth) has the method and today's figures.

## Cells

A question about one grid asked 52 of 96 nodes. A model of the messages said that no design which leaves a grid scattered passes about 60%.

| choice | taken | instead of | why |
|---|---|---|---|
| where a region's cells are recorded | on each slice | a table in the cluster's record | A new value would resend 1,152 shards to every node. A site may also span regions, so slices needed it anyway. |
| more cells for a popular region | its shards move | only its new machines go there | A machine never changes its shard, so that would do nothing for the machines that made it popular. |
| | | nodes move to its cell | The other cells would fall to five nodes, where one node of three zones holds everything. |
| a cell that has lost a zone | borrows that zone from another cell | two replicas in one zone | A zone guards readings, and a cell only saves time. |

Spreading a grid of a billion readings over 16 cells took under 10 s on an idle cluster. In the first trial the mover also levelled the emptying cell,
move by move. Balance now waits while a seat crosses cells. A spread region leaves its first cell nearly idle, which costs a sixteenth.

## Homes

I took popular sites for the cause of the busiest node's 1.22 times the mean. Counting showed something plainer: placement levelled the disks,
but questions go to a shard's first seat. These are counts for the simulated federation, declared as its loaders do: the fullest node over the mean.
*Heat* is machines weighted by their site's popularity. Placement cannot know that, and goes by the site's size.

| weights of a home's machines and heat | 6 nodes, 40,000: machines; heat | 96 nodes, one federation: machines; heat; disk |
|---|---|---|
| none, as before | 1.23; 2.12 | 1.71; 3.23; 1.01 |
| 1 and 0 | 1.09; 1.26 | 1.05; 3.00; 1.02 |
| **2 and 0.5** (067a215) | 1.08; 1.22 | 1.03; 2.43; 1.02 |
| 3 and 3 | 1.08; 1.20 | 1.09; 2.39; 1.05 |

The largest site lies on 22 shards, so its heat cannot reach all 96 homes without more requests for each question. The old placement was not timed beside the new.
A site whose machines declare themselves one by one is placed before its size is known, and gains only the first half.

Moves wore the homes away too. With three zones, each entry is the mean number of nodes with which one shares shards, and the busiest home over the mean:

| of 27 nodes | six die and return | six are replaced | nine join singly | 18 grow to 36 at once |
|---|---|---|---|---|
| as before | 9.9; 1.25 | 11.0; 1.33 | 8.7; 1.44 | 6.3; 1.67 |
| ties go to the move that leaves fewer pairs | 6.0; 1.17 | 11.0; 1.25 | 8.8; 1.33 | 6.0; 1.83 |
| **to level homes first, and then that** (0c635fc) | 7.6; 1.00 | 11.8; 1.08 | 9.3; 1.11 | 7.7; 1.00 |
| both before balance | 6.3; 1.08 | 11.1; 1.17 | 8.9; 1.11 | 6.8; 1.17 |

The last row makes up to 37% more moves. Level homes won, since a wide question waits for the busiest. So **peer sets are hardly smaller than they were**: a newcomer
must take seats from all over if every node is to have its share. Only cells keep them small for good.

## Every run

96 machines of two cores, and 16 of four that asked. Times are for each question: the nodes' own, and all that their machines used, with the network's tunnels
and what the host took. Packets are those that the nodes sent. *Busy* is the machines' mean, and *peak* the busiest node's own time over the mean.
A run has 64 askers on each of the 16, unless it says otherwise. A star marks a run that some of the 16 joined too late, and so left out.

- **A** is f7c7998, with cells, homes and the transport.
- **B** is e82be3b. It adds fewer probes by clients (1428280), fewer heartbeats for wide questions (22d520d), an index of each region's slices, and 20 minutes of other work on the scan.
- **C** is B with relief for lagging homes (8fec658). **D** is C with a138266, which gathers less. Neither acts on six nodes, but for D's cap on questions of over 240 ms, so B's six stand for both.

| six nodes, 16 clusters added up | questions a second | million sources | own; all, ms | packets | busy; peak | slowest cluster over the mean |
|---|---|---|---|---|---|---|
| A, `over` | 6,761; 6,791 | 26.7; 26.8 | 18.4; 27.6 | 43 | 98%; 1.07 | 0.87; 0.90 |
| A, levels | 10,354; 10,348 | 40.6; 40.6 | 10.4; 17.7 | 40 | 96%; 1.06 | 0.86; 0.90 |
| A, levels, 128 askers | 11,078 | 43.4 | 9.9; 17.0 | 37 | 98%; 1.09 | 0.89 |
| B, `over` | 7,143; 7,081 | 28.1; 28.0 | 16.9; 26.2 | 42 | 98%; 1.09 | 0.91; 0.91 |
| B, levels | 10,758; 10,728 | 42.1; 42.2 | 9.7; 16.8 | 39 | 95%; 1.07 | 0.90; 0.92 |
| B, levels, fed, one node of each killed | 8,106 | 31.9 | 10.9; 18.5 | 39 | 94%; 1.06 | 0.93 |

| 16 grids | questions a second | of six nodes' | own; all, ms | packets | busy; peak |
|---|---|---|---|---|---|
| A, cells, `over` | 3,730*, while still loading; 4,405 | 55%; 65% | 24.1; 38.0 | 67 | 87%; 1.11 |
| A, cells, levels | 6,040; 6,014 | 58% | 15.6; 27.1 | 65 | 86%; 1.13 |
| A, the same, 128 askers | 6,127 | 55% | 15.6; 28.6 | 69 | 92%; 1.11 |
| A, each grid asked at its cell, `over` | 6,233; 6,222 | 92% | 19.6; 30.0 | 48 | 98%; 1.06 |
| A, the same, levels | 8,353; 8,333 | 81% | 13.2; 21.5 | 44 | 94%; 1.08 |
| D, cells, `over` | 5,199; 5,468 | 73%; 77% | 19.6; 31.1 | 61 | 87%; 1.10 |
| D, cells, levels | 7,612*; 7,725* | 71%; 72% | 12.1; 21.9 | 59 | 88%; 1.09 |
| D, the same, a node killed | 7,363 | 69% | 12.4; 22.5 | 59 | 87%; 1.10 |
| D, each grid asked at its cell, levels | 9,322 on 15 cells* | 93% | 10.4; 18.0 | 41 | |
| D, no cells, levels | 3,910 | 36% | 20.2; 41.1 | 121 | 84%; 1.15 |

| one grid three times as popular | questions a second | own; all, ms | packets | busy; peak |
|---|---|---|---|---|
| A, on one cell, levels | 3,427 | 18.8; 31.9 | 70 | 57%; 1.67 |
| A, spread over 16 cells, levels | 5,365 | 16.6; 28.7 | 70 | 80%; 1.17 |
| D, spread, levels | 6,356; 6,525* | 13.3; 24.3 | 65 | 82%; 1.18 |
| D, spread, `over` | 4,347 | 20.9; 33.6 | 68 | 76%; 1.23 |
| D, spread, levels; fed, a node killed, four machines added and retired a second | 3,896 | 21.9; 42.0 | 103 | 86%; 1.10 |
| D, no cells, levels | 3,710; 3,725* | 21.4; 42.9 | 121 | 84%; 1.13 |
| D, no cells, `over` | 2,909 | 30.3; 55.5 | 131 | 84%; 1.18 |

| one federation | askers | million sources a second | of six nodes' | own; all, ms | packets | busy; peak |
|---|---|---|---|---|---|---|
| B, levels | 64 | 27.4; 2 requests failed, cause not kept | 65% | 177; 319 | 789 | 80%; 1.22 |
| B, `over` | 64 | 20.5*; 9.1 with three hosts* | 73% | 295; 483 | 922 | 90%; 1.21 |
| B, levels | 12 | 23.1; 23.3 | 55% | 172; 289 | 660 | 61%; 1.56 |
| C, levels | 12 | 26.7; 24.5 | 63%; 58% | 163; 278 | 634 | 65%; 1.46 |
| C, levels, after the fed run below | 32 | 27.2; 26.8 | 64% | 178; 311 | 741 | 76%; 1.27 |
| D, levels | 12 | 20.7 with twelve hosts* | | 201; 341 | 742 | 64%; 1.39 |
| D, levels | 32 | 25.6; 27.2 | 61%; 65% | 193; 338 | 857 | 82%; 1.14 |
| D, `over` | 32 | 22.7; 24.9 | 81%; 89% | 245; 392 | 816 | 85%; 1.15 |
| D, levels, fed, a node killed | 32 | 22.0 | 52% | 229; 422 | 1,059 | 83%; 1.13 |

Two earlier runs of A's six gave 6,200 and 6,361 with `over`. They left out the wide questions that an overloaded node refuses at first, so the benchmark was changed to count those once answered.

## What the runs taught

- **The hop to the cell is not what costs.** Asked anywhere, A sent 65 packets a question, and asked at its cell 44. By my estimate, the hop explains three. The rest, I reasoned, was watching:
  among six nodes other replies stand in for probes and heartbeats, and among 96 each long call needs its own. The changes from A to D went in together, and took levels from 58 to 71%.
  A client that learns which cell to ask was therefore not built. Backing off the probes for every client failed the test of a freeze during a heavy call, so only those with over 12 nodes do.
- **Cells double what 16 grids get,** from 36% to 71% with levels.
- **Two designs for one federation, and neither moved its capacity.** Every wide question waits for its slowest home. In C, a node notes which homes lag, and passes
  some of their shards to the second replica. That gained about a tenth with few askers. The router also gathered large questions on fewer nodes, always the same ones. D stops
  that, and the busiest node fell from 1.27 to 1.14 times the mean, but each question then needs more messages. At saturation B, C and D all gave 26 to 27 million sources a second.
  D stays, since no node is singled out. Runs of 20 s hold only about 2,000 wide questions, and differ by up to a tenth.

## What stands in the way

| levels, against six nodes | cells, asked anywhere | one federation (D) |
|---|---|---|
| the nodes' own time for the same work | 1.24 | 1.35 |
| all else on their machines: tunnels, and the host | 1.39 | 1.40 |
| that share of a saturated machine (42% with six nodes) | 45% | 43% |
| so with every machine as busy as with six | 77% | 73% |
| machines busy (95% with six nodes) | 88% | 82% |

About half of the added time is the test network's, which spends a node's cores on each packet. The idle time is the machines': with a fixed mix the slowest cell sets the
pace, and the slowest of 16 equal clusters ran at 0.90 of their mean. That alone caps cells at 90%. In one federation every wide question waits for the slowest of 96, and a
profile shows no single cause for the rest: the scan is 50% of a node's time, where it is 56% with six.
