# The second version, as measured

Every run of the headline and the peers since ff3dba6, with the bad ones. [docs/performance.md](../docs/performance.md) has the commands.
Each series had a fresh virtual machine of 32 cores. No answer was wrong in any run.

## The headline

JSON, 90 days, a node killed half-way. The runs of series 1 to 3 took 30 s (the last 15 s). Waits are p99 in ms of `light`, `site-week`, `week-hourly`, `week-offset`, `labels` and `everything`.
Each row is one run.

| series | commit | mix, rate | waits | saved | failed | cores | GiB |
|---|---|---|---|---|---|---|---|
| 1 | ff3dba6 | over, 200 | 32, 79, 110, 509, 149, 772 | 36 | none | 17.3 | 8.4 |
| 1 | 9308de3 | over, 200 | 390, 710, 3,135, ∞, 2,917, ∞ | 68 | 10 questions | 20.7 | 27.1 |
| 1 | 9308de3 | over, 1,000 | all ∞ | ∞ | 57% of questions, 29% of live writes | 21.7 | 31.2 |
| 1 | 9308de3 | levels, 1,000 | all ∞ | ∞ | 49% of questions, 24% of live writes | 21.7 | 29.9 |
| 3 | ff3dba6 | over, 200 | 37, 75, 147, 708, 293, 784 | 35 | none | 17.9 | 9.4 |
| 3 | d009e5e | over, 200 | 26, 43, 80, 535, 137, 713 | 26 | none | 14.3 | 36.1 |
| 3 | d009e5e | levels, 300 | 74, 92, 295, 289, 728, 507 | 59 | none | 14.4 | 35.9 |
| 3 | d009e5e | over, 1,000 | all ∞ | 421 | 37% of questions, no live write | 21.8 | 36.4 |

**At full size, 9308de3 was slower than the first version.** Its cache was a fixed quarter of the memory, 1.6 GB a node. Under overload, profiles showed
decompression near the top for both mixes, and the nodes were still busy 180 s after the load. Questions also took the memory that live writes needed.

Series 2 ran 7cd1fda, whose [cache](cache.md) takes the memory that is free. A node's cache held 2.4 to 3.1 GB and hardly missed, and the nodes were quiet
12 s after the load. Other changes came between the two commits, so the cache's part was not measured alone. The lesson is that format 2 is
fast only while the decoded pages fit; all 52 billion readings on 8 GiB a node were not tried, and may not.

That series gave the costs by class, and saturation at 362 `over` or 495 level questions a second. What is left:

- In the `over` mix, expanding and widening tiles is 22%, holes are 15%, and summaries made on demand are 15%.
- In the level mix, `labels` is the dearest class in sum. 43% of the time goes to levels that the cached totals do not give.
- Saturated nodes hedge: 169 times in 200 `week-offset` questions.

Loading 13.7 billion readings took 117 and 125 s at ff3dba6, and 166, 185 and 193 s in the three series.

### Series 4: dec592e

One Zen 3 machine, in the order of the rows. Each run had a fresh copy of the archive, since a used one already holds part of the backlog. It was warmed up
for 30 s and measured for 20 s. The live waits are saved, visible, and visible at the smallest sites.

| commit | mix, rate | waits | live | stall | failed | worst 10 s | cores | GiB |
|---|---|---|---|---|---|---|---|---|
| ff3dba6 | over, 200 | 36, 73, 130, 416, 192, 686 | 30, 54, 42 | 167 | 0 | 2.8 | 15.4 | 8.4 |
| dec592e | over, 200 | 19, 35, 65, 170, 52, 389 | 15, 21, 18 | 177 | 0 | 2.3 | 9.3 | 36.0 |
| dec592e | levels, 1,000 | 115, 129, ∞, ∞, 2,653, ∞ | 105, 185, 149 | 471 | 52 | ∞ | 20.2 | 35.9 |
| ff3dba6 | over, 200 | 36, 85, 139, 461, 112, 560 | 35, 51, 34 | 137 | 0 | 3.2 | 15.7 | 8.2 |
| dec592e | over, 200 | 18, 42, 139, 311, 76, 605 | 17, 23, 21 | 152 | 0 | 3.0 | 9.8 | 35.9 |
| dec592e | levels, 1,000 | 111, 130, 610, 689, 2,640, 2,258 | 84, 152, 124 | 175 | 16 | ∞ | 21.0 | 36.1 |
| ff3dba6 | over, 200 | 31, 88, 105, 436, 117, 478 | 31, 37, 71 | 107 | 0 | 3.9 | 14.7 | 9.0 |
| dec592e | over, 200 | 16, 45, 100, 129, 67, 174 | 15, 15, 18 | 126 | 0 | 2.1 | 9.2 | 35.8 |
| dec592e | levels, 1,000 | 382, 435, ∞, ∞, ∞, ∞ | 267, 292, 318 | 787 | 291 | ∞ | 20.2 | 36.0 |
| dec592e | levels, 600, frozen | 18, 31, 94, 106, 112, 258 | 20, 28, 65 | 147 | 0 | 2.1 | 12.4 | 36.6 |
| dec592e | over, 500 | 25, 43, 371, 711, 309, 3,413 | 24, 27, 30 | 155 | 0 | 11.5 | 19.6 | 35.8 |
| dec592e | levels, 600, unpaced, no fault | 20, 32, 208, 236, 185, 238 | 27, 44, 37 | 113 | 0 | 4.1 | 13.0 | 36.2 |
| dec592e | levels, 600 | 18, 33, 151, 148, 196, 237 | 20, 25, 25 | 147 | 0 | 2.6 | 13.8 | 36.6 |

At 1,000 a second each run has about 20,000 questions. Only the four heavy classes failed, and each run's first failure was a refusal with 429. The medians of those
runs were 6 to 7 ms for `light` and 100 to 126 ms for the weekly classes, against 3 and 27 at 600. The five nodes that survive have 20 cores and the mix costs about
20 ms, so nothing is left for the storm. The benchmark itself used 6 of its 8 cores, which may add to the waits.

Processor time in ms, from `bench growth`. Each pair is two runs on the same nodes; the first began just after their start, and the docs give the second.

| | ff3dba6, over | dec592e, over | dec592e, levels |
|---|---|---|---|
| `light` | 8.8, 7.1 | 4.4, 4.4 | 2.7, 2.5 |
| `site-week` | 24, 24 | 16, 11 | 6.1, 5.3 |
| `week-hourly` | 155, 125 | 79, 59 | 70, 71 |
| `week-offset` | 892, 540 | 309, 338 | 82, 85 |
| `labels` | 125, 104 | 51, 56 | 65, 58 |
| `everything` | 896, 706 | 395, 366 | 171, 140 |
| the mix | 87, 72 | 36, 39 | 18, 21 |
| a second | 268, 322 | 625, 584 | 969, 860 |

`week-offset` is over two fifths of the `over` mix's cost, so that is where to go next. Loading took 140 s at ff3dba6 and 108 s at dec592e.

## The peers

Through the Prometheus API, as Lacuna / VictoriaMetrics 1.151.0. The last three columns are 97a317e.

| | ff3dba6 | run 1 | run 2 | run 3 |
|---|---|---|---|---|
| the mix, a second | 1,389 / 19.0 | 2,360 / 21.7 | 2,154 / 19.8 | 1,937 / 23.7 |
| a week at an offset, ms | 34.5 / 414 | 16.4 / 419 | 17.6 / 366 | 18.2 / 349 |
| the same, natively in JSON | 29.2 | 15.3 | 25.3 | 27.7 |
| the same as a level, in JSON | | 6.4 | 7.9 | 8.5 |
| on the hour | 8.4 / 406 | 6.4 / 363 | 5.7 / 343 | 5.2 / 342 |
| the largest site | 8.1 / 18.5 | 4.5 / 19.1 | 5.1 / 18.3 | 5.3 / 20.1 |
| a raw day | 1.6 / 1.6 | 1.4 / 1.9 | 1.6 / 1.8 | 1.8 / 2.0 |
| backlog in binary, million a second | 44.2 / 16.5 | 44.2 / 17.4 | 48.2 / 17.9 | 46.7 / 16.7 |
| the same in JSON | 44.2 | 37.0 | 35.0 | 34.5 |
| live in binary, million a second | 1.79 / 4.40 | 1.75 / 4.41 | 1.84 / 4.75 | 1.67 / 4.61 |
| bytes a reading | 0.380 / 0.358 | 0.238 / 0.358 | 0.238 / 0.357 | 0.238 / 0.358 |

The first version's backlog is noisy: a second binary load in the same run reached 66.3, where 97a317e had 41 to 48. The run for bytes hit its time limit
before `disk_free`, which was measured in series 3.

### At e668cb9, with ClickHouse

One Zen 3 machine. Three runs of each, in turn: ff3dba6 with ClickHouse 26.7.2 (`chdb` 3.4.0), then e668cb9 with VictoriaMetrics 1.151.0.
Waits are in ms, through the Prometheus API unless the row says otherwise. No cluster version of VictoriaMetrics could be had.

| | ff3dba6 | e668cb9 | VictoriaMetrics | ClickHouse |
|---|---|---|---|---|
| the mix, a second | 1,423, 1,338, 1,351 | 2,359, 2,327, 2,300 | 24.0, 25.0, 23.3 | |
| a week at an offset | 36.6, 30.3, 32.8 | 26.6, 27.3, 30.2 | 403, 334, 378 | 1,009, 952, 1,006 |
| the same, natively in binary | 29.5, 28.0, 25.5 | 34.1, 20.5, 37.4 | | |
| the same, natively in JSON | | 12.6, 10.3, 10.4 | | |
| the same as a level, in JSON | | 5.6, 6.6, 6.4 | | |
| on the hour | 8.3, 6.6, 7.7 | 4.8, 6.1, 4.6 | 428, 329, 366 | 6.7, 5.2, 5.1 |
| the largest site | 8.6, 7.7, 8.5 | 5.1, 5.0, 4.8 | 24.3, 18.3, 18.8 | 80.0, 85.6, 81.5 |
| a raw day | 1.7, 1.1, 1.4 | 1.3, 1.6, 1.2 | 1.8, 1.7, 2.2 | 12.3, 11.3, 13.8 |
| readings per machine, in binary | 8.0, 6.6, 6.4 | 10.7, 9.5, 10.0 | 368, 325, 364 | 13.9, 14.3, 14.1 |
| every gap, in binary | 13.5, 13.4, 12.7 | 15.9, 14.1, 16.1 | | 2,432, 2,357, 2,357 |
| backlog in binary, million a second | 41.2, 68.8, 70.8 | 102, 109, 103 | 17.2, 17.7, 17.6 | 38.8, 38.2, 37.3 |
| the same in JSON | | 69.0, 67.5, 65.3 | | |
| live in binary, million a second | 1.75, 1.76, 1.81 | 2.38, 2.36, 2.37 | 4.68, 4.86, 4.74 | 1.52, 1.68, 1.62 |
| bytes a reading | 0.380 | 0.238 | 0.356 to 0.358 | 7.3, without tuned codecs |

**The week at an offset got slower since 97a317e**, wherever the load was binary: its first asking takes 65 to 80 ms, against 29 to 36 after the load in JSON.
Each column has a load of its own, and the binary one is now so short that it ends partly unflushed. That is a guess at the cause, and was not tested.
In binary, that row, readings per machine and every gap are slower than at ff3dba6.
