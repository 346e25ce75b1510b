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

Three more kill runs of the baseline, alternating with three of 84874e6, are in
[docs/performance.md](../docs/performance.md). In between, f00bb7d, the first measured with time-major tiles,
brought the mix from about 50 cores to 28, with 78 failed requests and a `light` p99 of 43 ms. The work from there
to 84874e6 ordered heavy scans by cost, which brought the on-the-hour p99 from 3,233 ms to between 321 and 551,
but failures rose to about 180, and the mix still needs 27 cores.

## What still stands in the way

A bucket edge that no summary lines up with costs about 50 ns in the store on an idle core, and about 145 ns all told
under load. The mix has over 100 million of them a second. The profiles are flat. In the 90-day class a quarter is
system calls, two for each page and day; keeping verified directories in memory would save half of those, about one core of the seven
that we lack, and was not built. A real gain needs fewer instructions an edge, by vector code over a tile's 64 sources, or
fewer edges, by reusing the cells of a dashboard that slides.

The full 52 billion readings on separate machines were worse than the one-machine figures at every rate. We did not profile that
run. Tunnels, TLS and files that outgrow the cache are the suspects, in no known order.
