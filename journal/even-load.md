# Few nodes for a wide question, and even load

## The problem

After [level homes](level-homes.md), the busiest of 24 nodes did only 1.14 times the mean, but a question of the level mix cost 7.9 ms where it cost 5.3 on three nodes. The method is that entry's.

| ms, less idling; packets between nodes | 3 nodes | 12 | 24 | 48 |
|---|---|---|---|---|
| small, 70% | 0.9; 3 | 1.3; 5 | 1.3; 6 | |
| every site's week, 10% | 25; 61 | 30; 145 | 32; 195 | 40; 242 |
| by labels, 8% | 16; 18 | 21; 68 | 27; 104 | 29; 135 |

So four fifths of the growth is in wide questions. Two profiles showed no single cause: about 0.4 ms for each further share goes to waking threads, sockets, its barrier, and caches that are cold.
On 24 nodes a share's scan is hardly more than that. **So there must be fewer shares.**

## Each change by itself

[Asking one zone](level-homes.md#one-zone-for-a-wide-question) had shown no gain, in runs that differed by a third. This time a switch in shared memory changed the design between batches of 1,000 questions,
in one running cluster, and each design got the same questions. These are four batches each, in ms:

| | 24 nodes | packets | 48 nodes | packets |
|---|---|---|---|---|
| the homes | 9.0, 9.1, 9.3, 9.1 | 37 | 10.0, 9.9, 10.6, 10.2 | 44 |
| **one zone** | 7.6, 7.3, 7.6, and 28.5 when the first minute ended | 29 | 7.8, 8.3, 8.3, 8.9 | 34 |
| that, if each node's barrier needed one peer | 7.1, 6.6, 7.4, 7.5 | 20 | 7.6, 8.7, 7.9, 8.2 | 24 |

The last row skipped the other barriers, to see what a placement in fixed triples could gain. I had expected most from that. It is 2 to 5%, and a dead node's work would fall on two others, so it was not built.

A drawn zone cannot spare a busy node. So the router takes, again and again, the node that can do most of what is left, weighed by chance and by load. Medians of four batches on 24 nodes:

| | ms | packets |
|---|---|---|
| the homes | 8.0 | 36.2 |
| any replica | 6.9 | 27.5 |
| that, leaning to the first node's zone | 6.8 | 26.5 |
| **that, with only two replicas for questions that cut slices** | 7.0 | 28.2 |
| only two replicas for all | 7.4 | 32.5 |

The third replica stores no families for older days, and then takes up to twenty times as long, so the fourth row was chosen. It applies while a node's files fit half its memory, and to the last three days.
**A cluster whose memory is full of its homes' files, as at the full size on six nodes, gains only for those days.**

**Loads travel in the heartbeat's echo,** whose one byte had seven bits to spare. A field in each reply would be fresher, but says nothing of a node that is not asked, and lasting unevenness is the aim.
In 12,000 questions on 24 nodes, one run each, the busiest did 1.17 times the mean without loads, 1.10 with their third power, and 1.11 with the sixth. The sixth is kept, since with the third a node that is busier by half kept all its shards in a founded cluster.

## Together, as processes

Three turns of f257f41d, with 9,000 new questions at each size, and 1,000 MiB for each node. The cost on three nodes alone differs by a third, so the shares are rough. 48 nodes were not run again on one host.

| nodes | 3 | 6 | 12 | 24 |
|---|---|---|---|---|
| cost, ms | 6.2, 6.5, 4.9 | 6.0, 6.3, 6.1 | 6.7, 6.1, 5.7 | 7.5, 8.3, 7.7 |
| busiest | 1.02 | 1.06, 1.04, 1.07 | 1.15, 1.09, 1.12 | 1.13, 1.13, 1.11 |
| of linear growth | | 98, 101, 76% | 82, 100, 78% | 74, 72, 58% |

One run before these changes gave 78, 69 and 60%. **The goal of 85% at 12 nodes was met in one turn of three, and that of 80% at 24 in none.**
With the switch, three and six nodes cost the same with and without sharing their files: 5.7 against 5.9 ms, and 5.7 against 5.7. So the gain is for larger clusters.
What is left is a small question's hop, eight or more shares where there were three, and 24 processes that empty each other's processor caches.

## What did not pay

**Relieving a busy home by its told load** (61dafcd9, removed in 39e1e047) was for clusters that cannot cache all, with a slow host or a dead node. Three nodes had a core each, one was stopped for 5 ms in every 10, and 290 questions came a second.

| | the slow node's cores; the others' | p99, ms |
|---|---|---|
| as it is | 0.44 to 0.52; 0.56 to 0.70 | 250, 200, 378, 271 |
| with relief | 0.49; 0.57 to 0.66 | 244, 261, 259 |
| with relief by the tasks' time alone | 0.48 to 0.51; 0.57 to 0.68 | 268, 223 |

Queues and hedges already take work from such a node: in a closed loop it did 0.58 cores beside 0.88 and 0.91. Relief with a dead node was not tried.

## The question for separate machines

Rates of large clusters have been computed from the processor time of nodes that shared four cores. **Does a saturated cluster that has grown from three founders reach those rates,
or does the network end them first?** One host cannot say: its nodes share caches and wake each other, and have no network. The smallest cluster that can is 48 machines of one core, and three that ask.

The archive was the same, with TLS. Six askers for each node asked without pause, and 20 s were counted. The programs took turns: 902dfce6, then d9d3f091 from before this entry, then 902dfce6 again.
The machines' network runs through tunnels on their own cores, and their hosts took a sixth of those, and up to 45% from single ones. No request failed. Only 12 answers, at 48 nodes, were compared with the truth.

| nodes | 3 | 12 | 24 | 48 |
|---|---|---|---|---|
| questions a second, before | 164 | 436 | 782 | 1,039 |
| now | 163; 168 | 506; 481 | 859; 830 | 930; 1,089 |
| now, with gzip | 218 | 577 | 988 | 1,558 |
| **of linear growth: plain; with gzip** | | 73 to 76%; 66% | 63 to 65%; 57% | 35 to 41%; 45% |
| the nodes' own ms for a question, before | 8.5 | 10.4 | 10.9 | 13.4 |
| now | 8.7; 8.4 | 9.1; 9.5 | 9.8; 10.2 | 11.8; 11.7 |
| the machines' ms, with tunnels | 13.8; 13.3 | 16.5; 17.4 | 19.0; 19.6 | 24.3; 23.9 |
| the busiest node over the mean | 1.04; 1.06 | 1.11; 1.05 | 1.09; 1.11 | 1.13; 1.12 |
| of linear growth, as computed from the nodes' own time | | 89%; 90% | 84%; 79% | 67%; 69% |
| the machines' idle time: plain; with gzip | 8%; 8% | 14%; 13% | 16%; 14% | 44%; 15% |

**The network ends them first.** By the nodes' own time the cluster meets its goal of 85%, and comes near those of 80 and 70. But the tunnels take 37% of a machine's work on three nodes and 51% on 48, so the true rates are far below.
Without gzip, 48 nodes stopped at 1.2 to 1.4 GB/s and stood idle, probably since the three askers' tunnels were full. A network that costs the cores less was not to be had.

## Declarations across data centres

A small declaration that adds something no longer begins with the inventory's barrier, since the leader drafts it again. With round trips of 40, 60 and 80 ms, and the leader in the first centre, in three turns:

| asked in the centre | a | b | c |
|---|---|---|---|
| before, ms | 223 to 234 | 262 to 266 | 303 to 315 |
| now | 174 to 182 | 228 to 237 | 240 to 243 |

**That is four round trips beside the leader and five elsewhere, where the goal is three.** The four are a commit and a spread for the intent, and again for the change. Overlapping them needs a start that is fixed before
every question knows of the intent, or an intent that is a lease. Either would make a right answer rest on timing.

## An agent's write

It costs 1.0 ms and 7.8 packets on 24 nodes with 15,000 agents, in one run, against a goal of 0.5. A node then takes 83 writes a second, so hardly any share a message or a sync. Go's scheduler is a quarter of the profile,
writes to sockets a tenth, and syncs 7%. Nothing was changed. When those agents all start, each node's barriers of the inventory ask all 23 others, which was a fifth of the work.

## Growing under the standing mix, and small disks

Nine nodes joined three, with 6,000 machines, under 250 standing questions a second with their writes and changes. A founder was killed while 18 replicas were moving, and was dead for 40 s. The moves that needed it waited, and ended 4 s after its return.
Of 30,056 answers none failed and none was wrong. A rule's p99 was 43 ms, on four cores of a crowded host. An earlier run, at a load of 300, had no refusal either, but a stall of 727 ms and [two answers that were judged wrongly](bugs/benchmark-counted-a-relabelled-machine-twice.md).

Of six nodes, two with an eighth of the others' disk went from 36 replicas to 17 and 16 as they filled. All 48 sites could write and be asked throughout, without an operator.
