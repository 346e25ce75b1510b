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

That window was fixed, and so limited a node's backlog to one window for each round of replication. Loading six separate
machines left them half idle.

**A window that follows the load** (ec4e6d2). We had not built one at first, because a node that gets no live writes has nothing to
steer by, though its backlog lands on peers that do. So while the window is full, the node probes: every 10 ms it times a
barrier on one of its shards, which passes through two replicas' queues as a question would. Each probe is compared with
the best yet seen with that peer, so distance alone narrows nothing. A probe that is 8 ms late, or a live write that is 25 ms late, takes
a quarter off the window, and a quick probe adds a sixteenth. It stays between 12K and 512K readings a core. A node that has had
no live write or question for ten seconds tolerates 60 ms.

These runs had three nodes of one core each, a load of history, and 50 live writes and 50 small questions a second. Waits are
the median and p99 in ms. A proxy added the round trip. The disk was shared with other work, whose stalls show in the p99.

| window; tolerance of probes and of live writes | loopback: million a second | live | question | 10 ms apart: million a second | live | question |
|---|---|---|---|---|---|---|
| fixed at 48K | 19.7 | 4, 41 | 1, 30 | 7.4 | 13, 51 | 11, 40 |
| 15 and 40 ms, our first guess | 32.0 | 22, 100 | 7, 64 | 27.2 | 22, 76 | 15, 48 |
| **8 and 25 ms** | 34.3 | 13, 63 | 3, 34 | 19.3 | 17, 61 | 13, 46 |
| 5 and 15 ms | 27.8 | 8, 55 | 2, 32 | 15.0 | 14, 55 | 12, 42 |
| 8 and 20 ms, widening half as fast | 30.3 | 10, 51 | 2, 32 | 13.5 | 14, 54 | 12, 41 |

Each is one run; a second on loopback gave a live p99 of 110 ms with the fixed window and 139 to 150 with the last three. With nobody else to serve,
the rate went from 17.9 to 35.5 on loopback and from 6.9 to 30.4 at 10 ms. So the gain is throughput, at some cost to the median
wait. We also hoped for a lower live p99 in a sudden unpaced storm. On three cores, six runs each gave 49 to 766 ms with the fixed window and 77 to 223 ms with this one, which
shows no more than that it is not worse.

**Rounds.** A request larger than the window used to go through whole. With 40 MB bodies of 9.6 million readings, live p99
was 919 ms. Sent to the replicas a window at a time (b60d3ed), it is 228 ms for JSON and 103 ms for binary.

**Lag delays; it does not refuse.** At first backlog got 429 when replication lagged for half a second. An end-to-end test
then failed once: a frozen peer looks like lag until the replica gives up on it, 1.5 s later, and meanwhile any old reading
was refused. Lag now holds each round back by at most 150 ms (1f9181e), and refusals come only from full queues.

## What still misses

Live p99 was 100 to 140 ms when a load went on long enough for flushes and merges to run beside it, and 140 to 170 ms when the
storm came as 40,000 small requests on 3,000 connections. Charging each request a fixed cost lowered the median there from 34 to
about 20 ms, and did not help the p99.

## The benchmark was in its own way

With the backlog unpaced, `lacuna bench` showed a live p99 of 47 to 507 ms in six runs on a quiet machine. I suspected the collector and the window. But where it reported a stall of 367 ms, the histogram of the node that I looked at had no live write over 100 ms: 300 goroutines
were making up and encoding the backlog in the process that measures. They now do the first beforehand, and the second on half its cores. In one pair of runs on three nodes, the p99 went from 100 to 45 ms and the stall to 70, and the backlog took 1.1 s instead of 1.3.
