# A start with four million streams

## The problem

A node with four million plain streams [took 49 s to start](wide-federations.md#four-million-streams), where it had taken 18. We blamed the flush of its larger head. The goals are 3 s, and 8 µs for a reading.

## The cause

A profile of a second start showed half of all time in the allocator. The tree of holes lists them through two functions that called each other, and Go's compiler cannot follow a slice through those.
So every caller's room for holes, meant for the stack, came from the heap: about 4 KB for each fact that does not simply continue its source. That is each source's first fact, every late one, and each that the log repeats.
With 3 GB alive under a limit of 4.1 GiB, the collector hardly paused. The function now calls itself, and a test counts the allocations.

A pull also built a map of each request's sources, and looked each one up in the inventory in case expired readings were still needed. It now walks two sorted lists, and looks up only sources with readings before the horizon.
The two were about a twelfth of a start's profile. They were not timed apart from the first mend.

Three nodes had 10,000 machines of 400 streams, with `GOMEMLIMIT=4200MiB` and `GOMAXPROCS=4`, on eight cores that other work shared. After six periods in JSON, one was killed and started, twice. No reading was lost.

| in the order run | the two starts, s | their processor time, s | a reading on all three nodes, µs |
|---|---|---|---|
| mended | 11.6, 7.6 | 29, 19 | 11.2 |
| before | 39.4, 34.9 | 54, 52 | 13.8 |
| mended | 16.7, 13.0 | 29, 20 | 11.3 |

The earlier 20 µs included a wait for the log to empty, so it does not compare with these.

## What is left

**Both goals are missed.** Three seconds of four cores allow 3 µs for a source, and a start takes 5 to 7.

| the first start's profile | s of 30 |
|---|---|
| making each source from the index and the files | 6.6 |
| the flush before it serves | 5.7 |
| collecting garbage | 4.4 |
| reading the log | 3.8 |

A reading costs under 4 µs in a period without a checkpoint. But the log and the heads follow the memory, and fill every two or three periods. Flushes are then 26% of a node, the collector 27%, and indexes and merges 11%.

All of that follows from about 700 bytes of heap for each source: 350 in the store, 200 in the inventory, and 150 for its one hole. Only keeping sources in columns would change it, and [series](series-storage.md) already avoid it.

Logging the pulled facts in place of that flush would save a fifth of a start. It was not built, since it changes how a copy becomes durable and would not reach the goal.
