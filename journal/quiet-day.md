# A quiet ordinary day

## The problem

Five quiet seconds after each tick passed for the end of a load, and caused a checkpoint. A live write had about a sync to itself, and the kernel counted over 5 KB written for a reading.

## Decisions

**Quiet brings a checkpoint only after backlog.** A longer quiet time would fail again at a longer period. The heads and the log now follow the node's memory. Neither change was measured by itself.

**A crowd's writes leave on a beat** of the wall clock, so that all nodes' writes share a replica's syncs. Only connections of producers that make at most two writes a second take part: a loader in a closed loop would fall to 50 a second.
These are medians of seven or eight turns, at 5,333 writes a second from 40 ms away, on six nodes of one core. Other work shared the cores.

| | cores | syncs a second | write: median, p99, ms |
|---|---|---|---|
| before | 3.70 | 6,572 | 54, 86 |
| **a beat of 20 ms** | 2.59 | 2,397 | 57, 71 |
| that with a timer slack of 1 ms | 2.17 | 2,416 | 58, 156 |

In a noisier run, beats of 10, 20 and 30 ms took 3.25, 2.71 and 2.58 cores. Spacing syncs by 3 ms nearly halved them again, and saved no processor time.
The timer slack is left out: its p99 was worse, and what it costs questions is not known.

**Most of the kilobytes were never written.** The log was padded in writes of 64 KiB. Linux caches each as one piece, and counts all of it at every sync: 66,519 bytes, where a trace of the block layer showed about 5,000.
Padding a page at a time makes the count 5,018. The disk gains nothing.

**Idle replicas do not sleep.** Six idle nodes use 0.45 to 0.5 cores, against a goal of 0.15. The replicas' ticks are 12% of that. Go's monitor thread takes 35% and its scheduler 30%,
woken by ticks, heartbeats, Raft and several polling loops. All of those would have to wake less often.

Later we tried waking the polling loops and the replicas' tick together, every 20 ms of the wall clock (commit "Try waking a node's polling loops together"). Three clusters of six idle nodes ran side by side, three times.

| | cores | thread switches a second |
|---|---|---|
| as it is | 0.30, 0.31, 0.33 | 8,200 to 8,500 |
| together | 0.24, 0.25, 0.27 | 6,000 to 6,400 |
| that, with Raft's idle appends every 400 ms instead of 50 | 0.22, 0.24, 0.25 | 5,400 to 6,000 |

Neither is kept. A hundredth of a core for each node does not pay for changing the timers of elections. The rest is heartbeats and the tick, by which a fault is noticed within 250 ms.
