# Scheduling queries

## The problem

One question costs 0.2 ms of processor time and the next 4 s, and they share four cores with live
writes. Cheap questions have a goal of 25 ms at the 99th percentile, whatever else is running.

## What was built

A job is light (up to 60 ms expected on this node) or heavy, and each class has its own workers. Light
scans are cut into tasks of about 1.5 ms, and heavy ones of up to 10. Within a class the least served client goes next, and within a
client the job with the earliest deadline, which is its arrival plus a multiple of its cost.

Ordering our own tasks turned out to be the smaller part. When every one of Go's processors is busy,
the runtime polls the network only about every 10 ms, and a goroutine that becomes ready waits behind
workers that never block. A query crosses the network several times (request, barrier, reply) and pays
that wait each time. So:

1. `GOMAXPROCS` is twice the cores plus two, while there is one worker a core in each class. Go then
   always has a thread to spare, and the kernel does the choosing.
2. Heavy workers are locked to threads whose niceness is 10 above the process's.

## Measurements

Three nodes on six cores, 20,000 machines, eight days of one metric, 170 questions a second for 15 s,
which saturates them. The cores were shared with other work. Two runs of each, alternately, the same
questions, at commit 7f60908 with one constant changed for each rival. Waits in ms.

| | light, p50 | light, p99 | live write, p99 | week at an offset, p50 |
|---|---|---|---|---|
| `GOMAXPROCS` = cores, equal priority | 163, 128 | 870, 712 | 302, 276 | 5,614, 2,374 |
| spare threads, equal priority | 12, 7 | 145, 77 | 56, 27 | 2,998, 318 |
| spare threads, heavy workers niced (chosen) | 7, 5 | 68, 48 | 42, 26 | 5,366, 941 |

Spare threads are worth a factor of 15 at the median. Niceness about halves the p99 again, and heavy
questions pay for it: they also give way to *other programs* on the machine, as the last column shows.
A node should have its cores to itself, or a control group of its own.

## Wrong guesses

The first version called a job light up to 20 ms, and let a job be passed for only 4 times its cost.
Under overload the p99 of light questions was 1.9 s, and some got 429. Reading the code gave three causes:

- A day of the largest site was just over the line, so it queued with the heavy jobs.
- With a backlog of seconds, every heavy job's deadline had passed, so the order became first come,
  first served.
- The reserve for small claims on the work budget reached up to 300 ms, so heavy jobs used it up.

The second version let a job be passed for 30 times its cost, and admitted by a budget for all the heavy
work in hand. In a saturated real-size run, light questions were down to 43 ms, but the weekly question on
the hour (20 ms when idle) had a p99 of 3.2 s: deadlines had passed again. So the factor became 100, and a job
is admitted by the work that would run *ahead* of it, so the costliest questions are the ones refused.

A refused query also ran to its end on the replicas that had accepted their part. Now one shard that
no replica has room for cancels the rest.

## Patience

A factor of 100 is shortest-first, which is right only under overload. Once the mix fitted, it made the
costliest heavy questions wait out every burst. The factor is now 2, and 100 while a client's queue holds over a third of
the most that is admitted. A part also ranks as at least half of its whole question, so that one
site's day goes before a node's share of every site's week.

Six nodes of one core, 8,000 machines, 90 days, 280 questions a second for 30 s with a node killed; the limit for light jobs was
scaled to 15 ms. The benchmark shared those cores, and the machine had other work. The p99 in ms of three runs, made in turn:

| | light | week at an offset | 90 days |
|---|---|---|---|
| factor 100 | 26, 32, 24 | 293, 503, 320 | 308, 781, 327 |
| and ranked by half the whole | 31, 21, 30 | 407, 446, 403 | 1,079, 1,064, 1,588 |
| and factor 2 unless strained (5aa58d5) | 21, 22, 31 | 152, 182, 423 | 181, 205, 370 |

The runs cannot show that the ranking helps light questions; it is kept for the order that it gives. At 480 a second, in one
run each, the first row timed out heavy questions and had a light p99 of 230 ms. The last failed none, at 49 ms.

## Where a light question's tail goes

Timing each stage of the slowest 2% showed that they are nearly all about the largest sites. Two thirds of their time was the
scan on the node with the largest part, and the barrier was 1 to 3 ms. Collections took 25 to 41 ms of a one-core node every 12 s.

None of these was kept. Three nodes of two cores, 300 questions a second; the p99 inside the node, in ms, of three runs:

| | light p99 | |
|---|---|---|
| as built | 11.4, 11.6, 9.9 | |
| heavy workers under `SCHED_IDLE` | 9.5, 9.7, 9.7 | Such a thread hardly runs while another program wants its core, and a collection or a store's lock can wait for it. |
| short time slices for heavy workers | 11.5, 24.6, 9.0 | |
| short time slices for all other threads | 10.7, 11.1, 23.7 | |
| the asking goroutine runs its own tasks | 12.2, 13.0, 13.1 | against 11.7, 12.3 and 13.8 in those runs |

With the write load of 40,000 machines, a collection took about 100 ms of a two-core node every ten seconds, and many of the slowest
questions fell in those seconds. So we let a large heap grow further (8fd7d19). That halved the collections, and showed no gain: a light p99
of 24, 21 and 19 ms against 18, 23 and 23, for 4.9 to 8.6 GiB on three nodes instead of 2.4. It was taken out again. At 40,000 machines on
20 cores, `GOGC=400` did no better: 21.6 ms against 20.6, in one run each, for 14.8 GiB instead of 8.7.

## Choosing replicas

Each shard goes to the replica with the least expected wait: the work that this node has outstanding
there, plus a fading penalty for refusals and lost races. A small query stays on the node that was asked.
A question that summaries can serve leans to the shard's home replica, which [has them](summaries.md), or to its stand-in.

A request is hedged when its node misses heartbeats, or has taken 10 ms longer than its whole expected
cost and twice as long as half of the question's other parts ([why](scaling.md#hedges)). Hedges for slowness may add a tenth to the light work and a fortieth to the heavy:
under overload every node is slow, and unlimited hedging would double the load. A hedge wins only as a
whole, because a replica's reply is already merged over its shards.
