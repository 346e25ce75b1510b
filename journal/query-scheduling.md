# Scheduling queries

## The problem

One question costs 0.2 ms of processor time and the next 4 s, and they share four cores with live
writes. Cheap questions have a goal of 25 ms at the 99th percentile, whatever else is running.

## What was built

A job is light (up to 60 ms expected on this node) or heavy, and each class has its own workers. Light
scans are cut into tasks of about 1.5 ms, and heavy ones of up to 10. Within a class the least served client goes next, and within a
client the job with the earliest deadline, which is its arrival plus 100 times its cost.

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
the hour (20 ms when idle) had a p99 of 3.2 s: deadlines had passed again. Now the factor is 100, and a job
is admitted by the work that would run *ahead* of it, so the costliest questions are the ones refused.

A refused query also ran to its end on the replicas that had accepted their part. Now one shard that
no replica has room for cancels the rest.

## Choosing replicas

Each shard goes to the replica with the least expected wait: the work that this node has outstanding
there, plus a fading penalty for refusals and lost races. A small query stays on the node that was asked.
A question that summaries can serve leans to the shard's home replica, which [has them](summaries.md).

A request is hedged when its node misses heartbeats, or has taken 10 ms longer than its whole expected
cost. Hedges for slowness may add a tenth to the light work and a fortieth to the heavy:
under overload every node is slow, and unlimited hedging would double the load. A hedge wins only as a
whole, because a replica's reply is already merged over its shards.
