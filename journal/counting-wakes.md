# What waking costs a small question

## The problem

A small level question should cost 0.7 ms, and one of the standing mix 1.9 in place of 3.4. [Local tuning](fixed-cost.md) had left a flat profile, so we counted thread switches, system calls and allocations, to see what a change of structure could gain.

**Even with no hand-over between threads at all, a rule costs 0.8 times what it did. Both aims are missed, and waking cannot meet them.** One change was kept.

## Method

Clusters of three nodes, with 10,000 machines, ran at the same time on four cores of a busy host, and got the same questions in an open loop. Times and switches are the kernel's, from each thread's `schedstat`. Only each answer's status was checked.

| for each rule, at 300 a second; two rounds | µs | switches | reads | writes | allocations |
|---|---|---|---|---|---|
| before | 1,732; 1,696 | 21.5; 21.2 | 11 | 5.6 | 640 |
| of that, what idle nodes take meanwhile | 532; 560 | 10.7; 11.2 | 3.1 | 2.0 | 125 |
| **periodic work on one beat** | 1,589; 1,628 | 18.8; 18.7 | 10.5 | 5.2 | 640 |
| idle, with it | 422; 453 | 7.5; 7.7 | 2.8 | 1.6 | 125 |
| `GOMAXPROCS=1` as well, which is a bound and no option | 1,343; 1,379 | 10.3; 11.1 | 9.5 | 4.3 | 640 |

## The beat

Half of the switches were not the questions'. A dozen loops of an idle node each woke it by themselves, one of them 80 times a second, and each wake takes three threads. Most of those loops, the heartbeats and the replicas' tick now wake on multiples of 20 ms of the wall clock.
Nothing rests on that clock but which wakes fall together. **An idle node costs 0.80 times as much, and a rule 0.94 times** at this rate. At a higher rate it gains less. A newly elected leader begins 4 ms later on average.

An earlier try had shown no gain. We do not know why.

## What did not pay

| tried | result |
|---|---|
| A request's first look on the next beat, so that its timer wakes nobody | One switch fewer. In four pairs it cost 1.03, 0.96, 0.93 and 1.02 times as much, and it delays hedges |

These were weighed, and not built:

| idea | why not |
|---|---|
| Barriers that are shared | At 333 questions a second, a node would have to hold each for 5 ms to find 1.7 together, and those may need different peers. The timer is one more wake |
| A barrier inside the request to a replica | It helps only if the asked node holds the shard, and then it mostly answers by itself |
| Clients that ask a shard's home | We estimate 3% of the standing mix, and only for our own client |
| The share on the request's goroutine | It gains 5 to 8%, and [a disk that hangs would hold the question](fixed-cost.md#what-did-not-pay) |

## What stands in the way

Six nodes with 12,000 machines took 3.6 ms for a question of the standing mix, at 500 a second, before the beat. No answer was wrong.

| share of the nodes' samples | % |
|---|---|
| scans, of which patching and deriving totals are 5 | 24 |
| the request: HTTP, PromQL, the plan, merging and text | 21 |
| Go's scheduler and monitor | 21 |
| messages between nodes, with the barriers and the replicas' events for writes | 16 |
| ticks, Raft, garbage, the requests of writes, and the rest | 18 |

Half of the cost would have to go, and no row has a quarter. Within the request, no step has over a twentieth of a rule. We take that for cold caches, since each step runs once between two wakes, but this host has no counters to show it.
The cost on six nodes against three was not measured again.
