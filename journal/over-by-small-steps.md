# `over` questions, by small steps

**The problem.** The `over` mix had to become 1.3 times cheaper than at 448d370c, and was 1.03 times. **That is missed: it is 1.12 to 1.14 times cheaper.**
No stage is large, and the running totals cannot take any of them away.

Three nodes held 10,000 machines, with 60 days of one metric and 8 of the others, on a disk. They shared four cores of a Zen 5 whose host had a load of 80 to 300. Two clusters took turns at the same 3,000 questions in JSON,
a few at a time, and every answer had the same bytes. Two clusters with one program differ by up to 2% in the mix, and by a tenth in a class.

| processor ms | share | 448d370c | f309e01c |
|---|---|---|---|
| one site or machine | 70% | 1.64 | 1.45 |
| a site's week | 10% | 3.85 | 3.47 |
| every site, on the hour | 5% | 24.7 | 22.5 |
| at an offset | 5% | 46.8 | 42.8 |
| by labels | 8% | 13.6 | 10.3 |
| all days | 2% | 48.8 | 47.8 |
| **the mix** | | **7.17** | **6.41** |

That is one run, before the last of the changes below that need AVX-512. It includes other work on selections and on the text of answers.
Three later runs had the files in memory, and started both clusters afresh. The mix took 5.75, 5.56 and 5.74 ms, against 6.53, 6.28 and 6.41. Questions about all days gained 0 to 5%.

## Why the totals do not answer

| idea | why it was not built |
|---|---|
| Sources without a hole share a divisor, so their mean is the totals' | Each source's mean is rounded before it is added. Those errors are together about as large as the last digit of the sum, so no total decides that digit. Means are 58% of the questions |
| Sums of sums | A record has each slot's sum. An edge inside a slot parts the readings by their phases, and then needs each one's value |
| Extremes of extremes | A record has the summed level, and no source's |
| Counts of counts, and of sources | They are 13% of the questions and already the cheapest. The gain was estimated at 6% of the mix |
| Holes and reports from the records | The scan needs each timeline anyway, for its pauses and tails. Counting it then adds 2% |
| Keeping the cells of a slice's regular sources for each hour of a file | It would need no invalidation, since it rests only on the file and the limits. But it serves one step alone, and was estimated to gain 4% |

## Each change

Gains this small show only in profiles. These are shares of the mix.

| change | before | after | needs AVX-512 |
|---|---|---|---|
| The checksum takes its first bytes behind zeros, and folds two vectors at a time. 900 bytes take 20 ns for 28 | 2.7% | 2.2% | yes |
| A sweep has a row in two vectors. Half a tile takes 45 ns for 62 | 2.1% | 1.7% | yes |
| A pour stores whole cache lines, and asks for those of the next bucket | 2.1% | 1.5% | yes |
| Complete lanes are divided eight at a time | 4.8% | 4.1% | yes |
| One pass adds up a bucket's counts and compares them with its slots | 2.3% | 1.7% | yes |
| Hourly extremes, and pages from which a machine is absent, are poured list by list | not timed apart | | |
| Timelines are surveyed before the fold, which pushes them out of the cache | `Irregular` took 1.1% | 0.6% | |

So a processor without AVX-512 gains little. With that switched off in both programs, one run took 6.98 ms against 7.28.

## What lost

| tried | result |
|---|---|
| The wider pour without its prefetch | 2.5% for 2.1%. The table lies in the third cache, so its width was not the limit |
| Tables of 6,000 figures, not 45,000 | Pouring halves, but each block surveys the timelines and opens the groups again. The hourly week took 1.2 times as long |
| The survey alone | The waits moved to the sources with pauses, whose holes are spread after the fold. Those are now asked for again |
| Asking for the next day's figures, where this day's lay | Copying them fell from 1.44% to 1.21%, and asking took 0.19%. They come at the speed of memory either way |

**A wrong guess:** that the bytes of tiles decide the cost at an offset. A metric that is mostly zero costs as much as one that keeps changing. The cost is some thirty small steps for each page and edge.

## What is left

| | share |
|---|---|
| copying, asking for and checking the bytes of files | 13% |
| decoding and tallying rows, with the walk | 17% |
| heads, hourly figures and presence | 7% |
| pouring, and clearing the table | 6% |
| from the table to cells, and their rounding | 14% |
| timelines, snapshots and reports | 13% |
| outside the scan: threads, barriers, text and sockets | 30% |

Halving the scan would give 1.7 times against 448d370c. The goal of 2.5 needs running sums for each source, finer than an hour, and so another format.
In a storm the profile has the same shape, and unflushed readings are 3%. In the standing mix, the scans of `over` questions were 9% of the nodes' time, and all scans 20%.
