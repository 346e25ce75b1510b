# Heavy work under a quota

## The problem

On six machines, each node had a quota of four of its machine's six cores. With 2.4 cores in use on average, 15% of the quota's periods were throttled, and up to half with a node down.

Wide questions yield by their threads' low priority. That works only if they compete for a core. Under a quota they find idle ones, so four heavy tasks, the text of answers and the writes all run at once. The quota then runs out,
and the system stops every thread until the period ends. Most containers are limited in this way, with periods of 100 ms.

## The decision

If a node could run on more cores than it counts on, its heavy workers look at the process's clock before each task. They pause while the process is ahead of 97% of its cores' time, for at most 20 ms, so they keep a tenth in any case.
That needs no knowledge of the quota's period. It also makes `GOMAXPROCS` the limit that the manual says it is, as far as wide questions go.

Pinning the process to some cores would make the priority work again. But several containers on one machine would choose the same ones.

## Measurements

Three nodes each had a quota of one core in 100 ms, on four cores that they shared with the asker. They held 10,000 machines for ten days, and got 420 level questions a second for 12 s a run, in turn. Only each answer's status was checked.

| | small questions: p99, ms | all others | throttled periods of one node, with its start |
|---|---|---|---|
| before | 56; 38; 27 | 149; 74; 65 | 79; 81; 66 |
| after | 14; 15; 14 | 49; 46; 45 | 34; 29; 26 |

## What is left

- The six machines had periods of 10 ms. The process's clock moves only at the kernel's ticks for threads that run, so it cannot keep so short a period. A throttled one stops the node for only 3 ms, though. That case was not timed.
- Go rounds a quota up to whole cores, and to at least two. A node with 1.5 cores therefore still runs out.
