# One command for the whole headline

## The problem

The published headline gave four of the five metrics only a week, let the nodes share all the machine's file cache, and started the
killed node again after the run. At full size the archive failed in just what that left out: misses in 8 GiB, and a node that returns cold.
Those runs had been put together by hand, and their answers were timed but not checked.

`lacuna bench full` now does all of it. It is a new command, since `bench` and its flags are released. It was developed with 1,000
machines for 30 days on a busy host, so only the last section has timings.

## How runs share one load

A storm flushes two hours that the archive must not hold yet. Three turns of two programs and two mixes are twelve storms.

| option | what it costs |
|---|---|
| load again for each | twelve loads of 26 billion readings |
| withhold two hours for each, as `bench --runs` does | the first run finds the last 24 hours empty, and the last run two. Half of the questions end now, so the runs would ask different things. And once the new program has switched its features on, the old one cannot open the folders |
| copy the folders | twice the disk: 72 GB for three nodes |
| **link the parts, and copy the rest** | the benchmark must know that parts never change |

In a small archive, parts were 96% of the bytes. The loaded folder has a fingerprint of its files' sizes and times, so a program that did change a part
would be found out at the next copy. Each copy has a new path. At the same path, a node's marker would rightly call it an old disk.

A program that converts its files would convert every copy, and need the disk for both formats. It gets a load of its own.

## Memory

`GOMEMLIMIT` does not limit the file cache, so only a cgroup will do. The groups lie inside the benchmark's own, so that limits from outside still hold.
A cached page is charged to the group that first read it, and linked parts share their pages. A node could thus use pages that an earlier run had paid for.
So every copy's files are dropped from the cache before it is measured, which also gives the cold start. `fadvise` drops one node's files and no others.

Version 1 of cgroups was run for real. Version 2 has been tested only against a folder of plain files.

## First questions against later ones

Label questions are 8% of the level mix and three quarters of its time, so 40 questions decide what a set of 500 costs. Two different sets cannot show a ratio
of 1.1, and one set asked twice would find its own pages in the process's caches. So there are two sets and two lives of the nodes. Each set
comes first in one life and late in the other. The set that follows the restart has been read just before, so it does find the file cache filled.

"Later" is after 2,000 questions. A file cache goes on filling for tens of thousands, so the processor times lean high, and the cold ratio low. `--count` moves that.

## Relayed data and floats

They have an archive of their own. In the headline's they would add two fifths to the sources and to the storm, and the goals would no longer mean the same.
Floats take about 8 bytes a reading, which is over 120 GB for 90 days of three replicas, so that archive has eight days. Plain integers lie beside them for comparison.
The price is that `bench full` does not ask about them during a fault. `bench --metrics jobs_relayed` does.

A reading in every sixth slot of 30 s would have fitted the oracle as it was, with a sixth of the readings. We took the relay's real terms instead, a period of 5 s
and a hold of 45 s, and gave the oracle held levels. Beside a silence it checks counts and that the bounds contain the truth, but not how tight they are.

## What went wrong

- A rate at which nothing fails cannot be found by one run, and a search would take too long for six turns. A run tries one rate, and the table says which goals that leaves untried.
- The first overload table said that the benchmark had used 14.8 of its 5 cores. It had fallen behind, and the stage had lasted three times as long as planned.
  Questions are now drawn beforehand, the table says how late they were sent, and a second's delay makes the run a trial.
- Checking every answer's cells would take longer than a fast run itself. So 20,000 answers get that. The rest are still checked against themselves, and their reports against the truth.

## The first figures

The command works at the three-node size, and both programs miss every goal for processor time, the level mix's by six to nine times.
"Old" is 4ed53717. "New" is the commit "Mark the earlier sums of machines that no longer report", which also ran the benchmark for both.

The machine was a virtual one that ran nothing else, on a shared host: 32 AMD EPYC cores, 125 GiB, Linux 6.18, cgroups of version 1, ext4 with 79 GiB free, Go 1.26.8.
Each node had its four cores and 8 GiB, and every run said `trial=0`.

```sh
new/lacuna bench full --data data --nodes 3 --program old/lacuna --steps costs,storm --load-only
new/lacuna bench full --data data --nodes 3 --program PROGRAM --steps costs               # old, new, three times
new/lacuna bench full --data data --nodes 3 --program PROGRAM --steps storm --mix levels  # in the first turn only
```

The load of 20,000 machines for 90 days took 357 s: 251 s for 25.8 billion readings, and 100 s in which the nodes went on working.
It takes 34 GiB, or 0.465 bytes a reading, which meets the goal of 0.56. A run of `costs` took 148 to 164 s, and a storm 172 and 181 s.

The runs are in the order in which they were made. Times are milliseconds of processor time for a question. No request failed, and no answer was wrong.

| run | levels: mix | small | restarted | cold | `over`: mix | small | restarted | cold |
|---|---|---|---|---|---|---|---|---|
| old 1 | 87.9 | 7.54 | 1.52 | 1.89 | 71.3 | 9.57 | 1.74 | 1.97 |
| new 1 | 91.8 | 7.80 | 1.29 | 2.19 | 79.1 | 10.7 | 1.54 | 1.90 |
| old 2 | 86.6 | 7.16 | 1.27 | 2.26 | 66.1 | 11.1 | 1.59 | 1.96 |
| new 2 | 76.4 | 8.81 | 1.64 | 2.82 | 74.4 | 11.7 | 1.65 | 1.84 |
| old 3 | 71.7 | 7.92 | 1.69 | 2.27 | 61.9 | 9.49 | 1.45 | 2.31 |
| new 3 | 62.7 | 7.47 | 1.88 | 2.35 | 61.1 | 10.5 | 1.60 | 2.23 |
| median, old | 86.6 | 7.54 | 1.52 | 2.26 | 66.1 | 9.57 | 1.59 | 1.97 |
| median, new | 76.4 | 7.80 | 1.64 | 2.35 | 74.4 | 10.7 | 1.60 | 1.90 |
| must; goal | 10.5; 6 | 1; 0.6 | 1.1 | 1.8; 1.3 | 16.5; 10 | 1; 0.6 | 1.1 | 1.8; 1.3 |

These runs show no gain, and no sure loss. The two programs' ranges overlap in every column. The level mix fell from about 90 ms to 63 as the runs
went on, whichever program ran, so the new one's lower median may only come from its running second. We did not find the cause. The host's own cache of the
disk, which a guest cannot empty, is one guess. Against that drift, the new program's `over` mix cost 11% and 13% more in two turns and 1% less in the third,
and its small `over` questions 5 to 12% more in all three. That may be a real loss. The ratios after a restart vary too much to judge a goal of 1.1 from three runs.

The level storm ran once for each program, at 560 questions a second, at which nothing must fail. Both failed it.

| | failed requests | wrong answers | p99 of saving, ms | killed node ready, s | a node's own memory, GiB (must 3; goal 2) | the benchmark's own cores |
|---|---|---|---|---|---|---|
| old | 16,044 | 0 | 101 | 2.13 | 6.40 | 1.79 |
| new | 16,559 | 0 | 106 | 1.87 | 6.36 | 1.75 |

The p99 of every class of question and of becoming visible, the stall and the worst ten seconds were all infinite. We kept only the first three failures that each run printed.
They were refusals with 429, beginning in the first second, before any node was killed. At this rate the storm cannot tell two programs apart: lower `--level-rate` until
nothing fails. Twelve cores at 80 ms a question would answer 150 a second.

Not run: the `over` storm, `other-data`, `bench overload`, six nodes, and cgroups of version 2.
