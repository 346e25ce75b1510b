# A sick node

**The problem.** Fault runs had only killed and frozen nodes. With one slow disk among six, the first version's wide
questions at the healthy nodes took 3 to 8 s at p99, and a storm did not end. The router forgot a slow node in a second,
writes went to any replica that answered heartbeats, and only placement knew of zones.

## The design

One `gauge` on each node holds each peer's distance and, for four kinds of work, whether it is shunned. The client uses the same package.
The options below were weighed, and only the last was built.

| option | why not |
|---|---|
| rank by heartbeat round trip | a slow disk passes heartbeats. It is kept, for distance only |
| rank by a moving average of reply time | it moves shards whenever nodes differ a little, and each node's cache has room only for its home shards. Routing must stay put until a node is clearly sick |
| eject for a doubling time, then try real requests | each return costs one user a slow answer. Five nodes, each trying five times in 40 s, spoil 25 of about 600 wide questions: far past p99 |
| **eject, and return through copies that nobody waits for** | chosen. A trial also compares like with like, and warms the cache |

What keeps a sound node from being shunned: lateness is relative to other nodes at that time; a stall counts once, however many requests it
held up; the work that a node had in hand counts as usual, or the bottleneck at saturation would look sick; a third of the nodes
at most. On fresh healthy clusters there were no shuns in 25 s at 150 questions a second on six machines, nor in 13 s at 600 on one.
Processor time at 600 a second was 60, 63 and 66 s with the gauge, and 58, 67 and 65 s without.

## What each change gains

Before is 2f86aaf with cb6eeaf taken out; after is bddf6ed. Both ran at once, on two sets of six machines; the method is in
[performance](earlier-figures.md#a-sick-node-and-three-data-centres). Each figure is a p99 in ms, of one run. The changes were not switched on
one at a time: each row is a fault and a kind of request on which mainly that change acts.

| change | seen in | before | after |
|---|---|---|---|
| questions shun | wide questions, one disk at 20 IOPS | 949 | 83 |
| writes shun | live writes, the same | 143 | 34 |
| distance, for writes | one node 100 ms away | 143 | 34 |
| distance, for questions | wide questions, the same | 348 | 97 |
| distance, for writes | three centres | 208 | 96 |
| distance, and changes that cross with the probe | small questions, three centres, a declaration every 1.4 s | 169 | 80 |
| the client's gauge, with the nodes' | small questions, one node at 10 Mbit/s; two runs | 22, 153 | 121, 65 |
| readiness by barriers | looks at a cut-off zone that said "ready" | 50 of 50 | none |
| bulk reads in the background | wide questions beside backups, over the next calm run | 1.8 times | 2.1 times |

The client's row and the backup's show no clear gain. From the thin-link runs on, one machine of the second set seemed slow by itself: all six
nodes kept shunning it and letting it back, and its calm p99 was twice the first set's. The backup's pages were already cheap on the replicas. What is left is
probably the rendering on the node that is asked, which writes to the client and so cannot be a job of the scheduler.
The barrier's hint was not measured: a barrier already turned to the other peer after 20 ms, and stayed there.

## Backlog took three guesses

Six nodes on one machine, with every sync of one delayed by 450 ms; millions of readings a second. Healthy is 41 to 52.

| step | rate |
|---|---|
| before | 1.2 |
| shunning, and pausing for the slower peer a third of the time (bddf6ed) | 4.0 to 4.5, in a run of 12 s of which 8 went on finding the node |
| one lost race shuns for backlog; a run four times as long from here on | 6.0; found in 2 s |
| the sick node stops steering its window (not committed) | 6.0 |
| the sick node's probes count as instant | 14.9 |
| the same, but always waiting for the slower peer as before | 6.9 |

I had expected the wait for the slower peer to be the whole cause. It is a factor of two. The rest was the sick node as a mere
entrance: its own slow barriers narrowed its window to one write, and senders piled up there while five nodes stood idle. Going back to the
usual window did nothing, because that is also about one large write.

Following the quicker peer outright was rejected: in a healthy storm the third replica would fall behind without limit, and questions there would wait.

Later, the pause for the slower peer was made rarer the further that is behind, and backlog's hedge came after 400 ms in place of a second. Six nodes of one core on a quiet machine took 3.0, 2.8 and 3.2 s when healthy and 3.9, 5.5 and 5.5 s with the slow disk.
87510c8 took 7.0 and 6.6 s, and 14.9 and 16.1; a third run of it timed out. Other changes to the write path lie between the two.

## Backups, and the client in three centres

A backup had 32 pages under way. While a node has questions, it now fetches one at a time and rests as long again. In one run each on an overloaded machine, a backup raised the median of small questions 2.2 times before and 1.1 times after, and that of wide ones 3.3 and 1.7 times.
Live writes went from 2.3 to 1.2 times.

The client judged distance by whole replies. Those all cross to a second centre, so one 30 ms away looked under twice as far as the nearest, and one 80 ms away came back with each probe. It now probes all nodes, and compares probes with probes. That is tested on a virtual clock, and was not measured on machines.

## A wrong answer that was none

From the seventh run of 20 s on one archive, `lacuna bench` called up to 7 of 1,500 answers wrong, on both programs and mostly at the same sites. Each
that I read lacked a few readings from two hours before, and reported them as missing. A run of under 30 s leaves some machines' backlog unsent, and the next run's catch-up looked at
only one machine a site. That was later reproduced, checked against the raw readings and corrected: see [measuring](measuring.md#knowing-what-was-sent).
After `lacuna sim load` had filled them in, none of 8,179 answers was wrong.

## Open

- A node that is slow only now and then, or barely, goes in and out. Its live writes then wait 120 ms for a hedge.
- Each node finds a sick one by itself. Sharing verdicts would be quicker for rare work, and lets one wrong node mislead all.
- A question that is under way when a declaration arrives still plans again, which is one more round trip.
