# One command for the whole headline

## The problem

The published headline gave four of the five metrics only a week, let the nodes share all the machine's file cache, and started the
killed node again after the run. At full size the archive failed in just what that left out: misses in 8 GiB, and a node that returns cold.
Those runs had been put together by hand, and their answers were timed but not checked.

`lacuna bench full` now does all of it. It is a new command, since `bench` and its flags are released. It was developed with 1,000
machines for 30 days on a busy host, so this entry has no timings.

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
