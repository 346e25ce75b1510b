# Admitting writes in a storm

## The problem

When 300 sites reconnect, 48 million old readings arrive at once. Live readings must still be saved in 100 ms,
small sites must get through, and memory must not follow what producers push. Go's scheduler has no priorities, so
whatever backlog has been started is in a live reading's way.

All figures are from three nodes on the same eight cores of a machine that had other work (load average 15 to 30 on 32
cores), with 200,000 sources and bodies encoded beforehand. A probe sent a live write every 3 ms.

## Decisions

**Classify before decoding.** The lane and the site come from the first fact in the first 4 KiB. Decoding first would
be exact, but it is much of a JSON request's cost, and a small binary body can expand to 16 million readings. A request that
turns out to be mostly old is moved to the backlog's queue afterwards.

**Wait, then 429.** `Retry-After` counts whole seconds, and the whole storm should take five. So backlog waits in a
queue that is bounded in bytes, and is refused only when that is full or five seconds have passed. Turns go by self-clocked
fair queueing over sites.

**A small window.** The window is how much backlog a node has in progress. Our first guess, 128K readings a core, came
from throughput times the time of three syncs. It was nearly three times too large. Two runs of each:

| window, readings a core | backlog, million a second | live p50, ms | live p99, ms |
|---|---|---|---|
| 128K (until 567ed4a) | 37, 42 | 48, 39 | 140, 151 |
| **48K** | 42, 43 | 19, 19 | 59, 51 |
| 16K | 36, 31 | 5, 7 | 23, 26 |
| one request at a time | 28, 29 | 5, 4 | 15, 15 |

The window is fixed. One that follows the live writes' wait would suit slow disks and distant replicas better, where
this one limits a node's backlog to one window for each round of replication. We did not build it: a node that gets no
live writes would have nothing to steer by.

**Rounds.** A request larger than the window used to go through whole. With 40 MB bodies of 9.6 million readings, live p99
was 919 ms. Sent to the replicas a window at a time (b60d3ed), it is 228 ms for JSON and 103 ms for binary.

**Lag delays; it does not refuse.** At first backlog got 429 when replication lagged for half a second. An end-to-end test
then failed once: a frozen peer looks like lag until the replica gives up on it, 1.5 s later, and meanwhile any old reading
was refused. Lag now holds each round back by at most 150 ms (1f9181e), and refusals come only from full queues.

## What still misses

Live p99 was 100 to 140 ms when a load went on long enough for flushes and merges to run beside it, and 140 to 170 ms when the
storm came as 40,000 small requests on 3,000 connections. Charging each request a fixed cost lowered the median there from 34 to
about 20 ms, and did not help the p99.
