# The baseline

Commit **5830237** is the first on which the main job ran end to end with checked answers. Later speed is
measured against it. Its wire and file formats are older than today's, so run its own `lacuna bench`
against it; the questions and the federation are the same.

All figures are from one 32-core AMD EPYC virtual machine, with six nodes of four cores each and the
benchmark on the other eight.

## The weekly question

40,000 machines, a week of `running_jobs`: 793,686,564 readings stored and 7,557,764 missing. "Total
running jobs per site, hourly", with reports, through `lacuna sim verify`, on a machine busy with other
work (nodes not pinned):

| | wait | checked against the truth |
|---|---|---|
| six nodes | 66 ms, 57 ms | all 50,400 cells and all 40,000 sources |
| one killed | 54 ms | the same |

## The headline

```sh
lacuna bench --nodes 6 --cpus 0-23 --machines 40000 --days 90 --other-days 7 --runs kill,freeze
```

On an otherwise idle machine. 13.7 billion readings loaded in 167 s (82 million a second) and took 18 GB
in three replicas.

| class | goal | kill: p50 | p99 | failed | freeze: p50 | p99 | failed |
|---|---|---|---|---|---|---|---|
| light | 25 | 9.2 | 1,940 | 36 of 8,274 | 8.9 | 1,065 | 47 of 8,454 |
| site-week | 150 | 15.8 | ∞ | 20 of 1,184 | 16.9 | ∞ | 25 of 1,207 |
| week-hourly | 100 | ∞ | ∞ | 309 of 591 | ∞ | ∞ | 313 of 603 |
| week-offset | 400 | ∞ | ∞ | 580 of 593 | ∞ | ∞ | 585 of 604 |
| labels | 1,000 | 124 | ∞ | 121 of 945 | 109 | ∞ | 133 of 966 |
| everything | 1,000 | ∞ | ∞ | 221 of 236 | ∞ | ∞ | 218 of 241 |
| saved | 100 | 10.0 | 86.5 | 0 | 10.4 | 57.5 | 0 |
| visible | 100 | 15.0 | 129 | 0 | 15.0 | 77.9 | 0 |

No answer was wrong. The failures were timeouts and 429s. The nodes used 21 cores, all they had, and at
most 12.5 GiB. The failed node was ready 2.8 and 3.6 s after its start.

## Why it failed

CPU time for one question, summed over the nodes, with nothing else asked:

| question | a second | CPU ms |
|---|---|---|
| every site, hourly, a week, at an offset | 10 | `avg` 1,300 to 1,700; `max` 2,700 to 5,500; `count` 640 |
| the same on the hour | 10 | 290 from summaries; 5,000 to 8,500 to make them for `max` |
| every source, 90 days | 4 | 2,000 to 4,400 with whole days or 30 buckets; 5,400 to 10,500 with 180 |
| the largest site, 24 hours, 87 s | | 150 to 180 |

That adds up to about 50 cores for the mix. In the profile, 46% was reducing blocks, 12% reading them from
files, 11% finding them, and 20% listing and counting holes. Even `count`, which needs no value, cost
200 ns for each of the 13 million gaps.

## Against it

Today's figures, from runs that alternated with the baseline's, are in [docs/performance.md](../docs/performance.md).
These are the kill runs on the way there. Hosts differ by 1.4 times or more, so only d9b5e83 and 0932800,
which alternated on one, compare strictly.

| commit | what was new | failed requests | `light` p99, ms | `week-offset` p99 | cores in use |
|---|---|---|---|---|---|
| f00bb7d | time-major tiles | 78 | 43 | | |
| 84874e6 | heavy scans ordered by cost | 208, 167, 178 | 46, 42, 46 | ∞ | 21.4 |
| 97b0bfb | | 69, 161, 2,214 | 39, 40, ∞ | ∞ | |
| d9b5e83 | | 101, 130, 204 | 34, 36, 38 | ∞ | 20.6 to 21.8 |
| 0932800 | 64 sources scanned side by side; memos for sliding questions | 0 | 28, 32, 29 | 1,664, 2,063, 904 | 14.9 to 15.9 |
| e028123 | second seats spread behind each node's first | 0 | 31, 29 | 500, 1,095 | 14.6 to 15.0 |
| 03c863f | memos prepared a page at a time; a costly query is passed for long only under overload | 0 | 29, 29, 26 | 431, 384, 304 | 14.8 to 16.1 |

In the third run of 97b0bfb the host withheld the CPUs, and the baseline beside it collapsed too. A freeze and an unpaced run of c21343d were
discarded because a model checker ran on the same cores; nothing failed in them, and `light` had a p99 of 31 ms.

At 84874e6 the mix needed 27 cores, 17 of them for `week-offset` and `everything`, and 20 are left after the kill. A bucket edge that no
summary lines up with cost about 145 ns under load, and the mix has over 100 million a second. The profiles were flat, so
the gain had to come from fewer instructions an edge or from fewer edges. 0932800 has both.

With CPU to spare, the heavy classes' p99 was still over ten times their median. Our first guess was memos left cold by the start or the
kill. A warm-up of 40 s changed nothing (699 ms), and the waits plotted by time showed one burst of about two seconds in each run, 11 to 19 s
after the fault, which fitted all memos being made anew at once. At 03c863f the burst was gone. Both of its changes went in together, so we do not know
the share of each; the median of `week-offset` rose from 65 ms to between 86 and 122.

Writing, by `lacuna bench peers` on 8 cores of a busy machine, went from 1.9 million live readings a second at d9b5e83 to between 2.3 and 2.9 at 03c863f
(VictoriaMetrics beside them: 3.1 to 3.7), and from 53 to 82 million of backlog, or 22 to 37 through JSON.

## What still stands in the way

**The smallest questions on the slower host.** At 03c863f, 109 to 152 of about 8,400 took over 25 ms, where 84 may. They are spread evenly over
the run. Questions about 12 hours or more of the largest site are 4% of the class and a quarter to two fifths of the slow ones.

**The full 52 billion readings on separate machines.** At 96f22a0, 200 questions a second gave a `light` p99 of 3,394 ms and 814 failures, and we
suspected tunnels, TLS and files that outgrow the cache. A profile at 5aa58d5 cleared TLS and the node's own network calls (2% in writes): scans
were 79%, with 13% in `pread` and 7% in `fadvise`. With twice the memory, a longer time since the start and a backlog that was partly held already, disk reads fell from about 140 to about 40 MB a second
and the failures from 472 to 203, but `pread` took 16%. The node process got 2.9 of the machine's four cores, so five survivors have 14.5, and the mix needs about 15 with everything in cache.

**Starting with a full share.** At 96f22a0, with 16 or 32 GiB a machine, one node was ready in 7.5 and 8.1 s. It now takes over ten with 8 GiB, and took 10.7 in one try with 16,
so memory may not be the whole cause. In a profile of
the first 12 s, 56% was building the index and 31% warming summaries.
