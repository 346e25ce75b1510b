# The headline, three times

`lacuna bench full` on three nodes with 20,000 machines for 90 days, on an idle Zen 3. [The manual](../docs/performance.md#the-headline-run) has every row.
**The rates' must is met in every run. That of processor time is missed in the worst run, by 4% and 9%. Small questions, starts and the wide waits miss by more.**

| processor ms | must | 4ed53717 | 9a79f746 | d84cef79, three runs | the prototype | roofline |
|---|---|---|---|---|---|---|
| **level mix** | 10.5 | 86.6 | 17.6 | 10.3, 10.7, 10.9 | 6.7 | 2 |
| small | 1 | 7.5 | 1.9 | 1.35, 1.35, 1.5 | 0.2 | 0.4 |
| a site's week | | | 3.9 | 2.8, 3.0, 3.6 | 0.7 | 1 |
| every site, on the hour | | | 64 | 40, 40, 45 | 20 | 8 |
| at an offset | | | 83 | 46, 48, 53 | 30 | 9 |
| labels | | | 66 | 43, 30, 28 | 27 | 8 |
| 90 days | | | 216 | 108, 100, 157 | 88 | 14 |
| **`over` mix** | 16.5 | 66.1 | 23.5 | 18.0, 16.1, 16.8 | 11 | 4 |
| small | 1 | 9.6 | 2.5 | 2.6, 2.0, 2.5 | 0.5 | 0.6 |
| a site's week | | | 6.8 | 5.8, 6.3, 5.2 | 2 | 1.5 |
| every site, on the hour | | | 87 | 68, 66, 62 | 27 | 13 |
| at an offset | | | 171 | 142, 108, 104 | 106 | 40 |
| labels | | | 30 | 25, 23, 22 | 18 | 6 |
| 90 days | | | 190 | 134, 109, 133 | 118 | 19 |

The earlier commits' figures are [from other machines](headline-in-place.md). The prototype lacks messages and plans, and ran on a Zen 5. The roofline allows 0.1 ms for a MB read, 5 ns for a row,
1.5 ns for a source's cell, 1.4 ms for a MB sent, and 0.6 to 2 ms of messages. Both are halved for this width.

**The mix is a rough figure,** since it rests on 1,000 questions, of which a few are most of the cost. The 1,500 level questions before the last set took 11.6, 11.7 and 12.4.
And a run shortly before these, which differed little in its level code, gave 17.0: its two sets took 12.7 and 21.3. I blamed one percentile by machine, but the set had none when I drew it again later in the day. The cause is not known.

## What each change gained

None was timed by itself at this size. These are from `BenchmarkMix`, on a busy host.

| | levels | `over` |
|---|---|---|
| [mapped reads](mapped-files.md) | 19% | 12% |
| [trains of gaps](trains.md), with their kernels | 20% | not timed |
| [a guided build](guided-builds.md) | 5 to 7% | 1 to 11% |

## Where the time goes

These are shares of all three nodes, kernel included, in that earlier run's storms at the must's rates.

| levels | % | `over` | % |
|---|---|---|---|
| the files' groups | 29 | tiles and hourly figures | 40 |
| the timelines' holes | 15 | bounds, from lanes to cells | 20 |
| gaps into curves | 4 | reports | 5 |
| the HTTP handler, with JSON | 10 | the same | 6 |
| the kernel, in all of these and elsewhere | 14 | the same | 12 |

The largest function is the prefetch, at 5.5 and 4.5%, and no other has 4%.

| not built | why |
|---|---|
| figures of a slice's holes, by hour and day | Binning gaps is 3% of the storm. Fetching and listing timelines is 9%, but the default answer reports on each source, and so visits each timeline anyway. I estimate a gain of 3 to 5%, for a second copy of the holes that must never differ |
| a heap in huge pages | Nodes have had one [for long](backlog-memory.md). Only the benchmark in one process lacks it |
| AVX2 for the running sums of cut slices | 15% of the dearest question by labels, but about 1% of the mix |

## Mapped files in 8 GiB

Faults that waited for the disk were counted every 5 s. There were 340 to 390 a second while the returning node read ahead, which it does by faults within a system call. With a node frozen, there were up to 166 a second at 560 level questions,
and the disks read 220 to 290 MB/s. Otherwise there were at most 33. Small questions kept a p99 of 24 ms or less, so faults do not hold the cores for long on this disk. A slow disk was not tried.

After a cold start the kernel has 39% of the first level questions' time, and 49% with `over`. Filling the file cache is 20 and 30%. That is a fixed cost, so cheaper questions make the ratio worse.

## Beside the third version

Two full archives do not fit the disk, so the programs took turns with **14 days** of the 20,000 machines, and sets of 300 questions. The full archive was merging its days on the same machine, but for the last two runs.

| | 4ed53717 | d84cef79, plain | guided |
|---|---|---|---|
| level mix, ms | 7.9, 10.2, 8.5 | 8.9, 12.5, 9.3 | 9.4, 9.6, 8.3 |
| `over` mix | 14.4, 18.5, 15.5 | 15.2, 16.8, 13.5 | 16.0, 17.6, 13.2 |
| `over`, every site, on the hour | 29, 41, 37 | 77, 75, 62 | 74, 75, 57 |
| levels, all days | 24, 32, 21 | 42, 60, 40 | 49, 40, 38 |
| first level questions with the file cache, times | 8.2, 7.6, 8.8 | 1.2, 1.3, 1.1 | 1.4, 1.3, 1.3 |
| first `over` questions | 3.5, 4.1, 4.6 | 1.2, 1.3, 1.4 | 1.3, 1.4, 1.3 |

**Where the third version's caches hold the archive and are warm, this one is no cheaper, and two classes cost twice as much.** The gain is after a start, and with a history that outgrows those caches.

## Overload

One run of `lacuna bench overload`, as [before](headline-in-place.md#overload-after-the-last-mends), and the first on an idle machine since [the scheduler changed](wide-waits.md).

| | goal | before | now |
|---|---|---|---|
| capacity, a second | | 429 to 452 | 646 |
| at 5 times: small questions within 250 ms, % | 90 | 100 | 100 |
| the slowest reply, s | 2 | 1.6 to 2.4 | 1.6 |
| answers at 10 times, % of those at 5 | 80 | 160 to 193 | 102 |
| normal again, s | 3 | 2 to 3 | **8** |
| others' wide p99 beside a greedy user, times | 2 | 1.0 to 1.6 | 1.4 |

No live write failed, and no answer was wrong. At 10 times only 6% of the small questions were prompt. That is now 6,460 a second, and the benchmark sent them up to a second late.
Its gauges for that stage were negative, so its count of no lost peers is in doubt.

One more run, of 9e61e4d5 with `--capacity 445`, offered the earlier rates. No peer was lost, no write failed, and 10 times gave 138% of the answers. But **three goals were missed**: normal again after 5 s, a slowest reply of 2.06 s,
and 2.16 times the wait beside the greedy user. So the higher rate is not the whole cause, and the scheduler's changes may have slowed recovery. The run of 92292557 that was to go beside it timed out while loading.
