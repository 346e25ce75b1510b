# Questions by labels

**The problem.** At full size a level question of the class `labels` took 42 to 47 ms, which was 45% of the mix, against a roofline of 3.7. A selection that cut a slice read the tiles of all its lanes, so [running totals](running-totals.md) did nothing for it.

**The decision.** Each record also has the levels of the slice's [families](../docs/internals/storage.md#families): its machines with equal labels. They lie in the files of [stored totals](stored-totals.md), so they cost no heap. A part of a slice is read from the whole slice's record.

**The result.** The class costs 1.7 to 1.9 times less, and its questions that cut slices 1.9 to 2.5 times less. **The aim of 10 ms is missed.** Questions by machine and lists of scattered machines gained next to nothing.

All figures are processor time on four cores of a shared host with a load of 50 to 120, where two runs of one program differ by a tenth. They are single runs unless they say otherwise.

## What the class asks

Its ranges are an hour to 90 days, and 12 days on average. `BenchmarkLabels` has 20,000 machines, with 90 days of one metric and 45 of the others, in the file cache and without HTTP.

| before | share of the questions | ms each | ms of the class |
|---|---|---|---|
| cuts slices by `os`, `gpu`, `arch` or `rack`; a mean | 53% | 31 | 16.5 |
| the same; a peak or a percentile | 12% | 64 to 77 | 8.4 |
| by machine | 15% | 22 to 83 | 4.5 |
| whole sites | 20% | 6 to 19 | 1.4 |

So the disk was not the cause: with every file cached the class took 31 ms. A mean decodes a tile of each page at each edge, and a peak decodes all.

## The options

A slice has 109 machines on average, and 11.7 sets of equal labels. Only the first three rows were built.

| option | disk, bytes a reading | verdict |
|---|---|---|
| A whole record for each part, when it is asked for twice (in main until 693911df) | 0 | It needs heap and a question that repeats. Stored for every family, it would take about 0.3 |
| **A level for each family, and the slice's pieces under a mask** (6ad202ac) | 0.098 | Taken |
| **The same as a tree of branches, in two tiers** (a3c87ede) | 0.093 | Taken |
| Lanes in the order of their labels | 0 | A selection of `os` would read three fifths of the tiles at best. Many slices are one page, so every edge would still decode one. All days would have to be written again |
| Sums by hour for each source | 0 | Day files have them already. Half the questions have edges inside hours, and those are the cost |
| A fused, masked decoding of tiles | 0 | The tiles' bytes must still be fetched and checked. For `os` that is all pages: about 380 MB for an average peak |
| Families in the day files | 0.093 | Old days would have none until they were written again, and holds, corrections and the head would each need their own way |

**Levels are kept as changes from slot to slot,** with a width for each hour and exceptions for the rest. A gap drops a family's level by a whole machine, which would widen every code of its hour in the form that the slice's own level has.
Changes also add up, so all the slices of a group are summed before the one pass that makes levels of them.

| bytes a reading | `running_jobs` | the other four | mean |
|---|---|---|---|
| families, before the tree | 0.067 | 0.061 to 0.150 | 0.098 |
| the rest of a record | 0.030 | 0.033 to 0.056 | 0.038 |

With both on all replicas the disk would be at 0.70, and 0.68 is allowed. So the last choice among a shard's replicas stores families only in its newest file. `bench full` then measured **0.664**, with 5,000 machines and 90 days. The router now passes a busy home's shards to the stand-in first.

**Relayed sources** have six slots to a reading, and their changes fall in different slots, so a sum saves less. With 10,000 machines and 20 days of `jobs_relayed`, whose day files take 0.41:

| families | totals, bytes a reading | the class, ms |
|---|---|---|
| none | 0.12 | 39.9 |
| a third as many | 0.24 | 26.4 |
| **as for other sources** | 0.35 | 16.7 |

The last is taken, since only it halves the cost. It makes such an archive 30% larger. Beyond six slots to a reading, a slice gets fewer families.

## Each step

| ms | before | families, in the heap | stored, and pieces sifted by a kernel | branches | one kernel call for a day's pieces, and prefetching |
|---|---|---|---|---|---|
| a mean that cuts slices | 31.2 | 16.4 | 15.1; 15.7; 17.7 | 16.3; 14.3 | 12.6; 12.8, against 13.8; 15.1 |
| such a peak | 63.8 | 32.3 | 24.7; 28.0; 28.6 | 26.4; 26.9 | 20.0; 19.8, against 22.5; 24.3 |
| the class | 30.8 | 18.5 | 16.7; 17.7; 19.1 | 18.1; 17.3 | 15.3; 15.8, against 17.1; 18.4 |

The last column has 25 days of the other metrics, and took turns with the program before it. Questions by machine, which it did not touch, were also 15% cheaper in those runs, so trust only the profile: sifting fell from 12% of a mean to 7.5%.
Other work on whole slices landed meanwhile, and is in the later columns.

At the end, the first program and the last took turns three times, with 25 days of the other metrics:

| ms | before | after |
|---|---|---|
| a mean that cuts slices | 28.2; 31.0; 28.8 | 14.7; 15.9; 15.1 |
| such a peak | 55.3; 59.5; 50.0 | 24.9; 25.7; 22.4 |
| such a percentile | 60.3; 65.4; 61.4 | 25.6; 26.3; 26.3 |
| a mean by machine | 21.9; 21.5; 19.8 | 21.5; 18.8; 20.0 |
| **the class** | 27.7; 29.5; 26.8 | 16.3; 16.6; 16.0 |

**Branches gained little while everything was cached and checked.** They are kept for the first use of a block, which is verified whole: with every block due, that was 27% of a mean, and most selections now leave out the fine tier. That gain was not timed by itself.

On three nodes with a disk, 5,000 machines, 90 days and 2 GiB each, four sets of 150 questions came 21 s apart, so that every block was due:

| ms | the four sets | then 1,500 at once | a node's own memory, MB |
|---|---|---|---|
| 4fd1e827 | 24.5; 20.4; 29.7; 34.0 | 15.1 | 625 to 651 |
| stored totals and branches | 16.5; 10.9; 12.5; 16.3 | 8.3 | 472 to 507 |

| `bench full --steps cuts`, 20,000 machines; ns a reading | whole sites | some racks | some machines of each rack | a list of 200 |
|---|---|---|---|---|
| 448d370c | 0.37 | 0.57 | 0.92 | 20.0 |
| now | 0.45 | 0.19 | 0.24 | 19.5 |

**The price.** A record must now be derived from the tiles. That took 600 µs in the first version, about a third of it in a loop that packs bits, which has been rewritten since and was not timed again. It was 90 µs without families. Three nodes with 5,000 machines had stored all their totals 20 s after their first start.

## What failed

- I first gave each part a renumbered copy of the record's lanes, so that no arithmetic had to know of parts. Making those was 6% of a mean. A mask of ranks replaced it.
- I expected 2 µs for a part's day, and 9 ms for the class. A part of nine days and 100 edges takes about 60 µs, spread over a dozen steps that each wait for memory.
- Huge pages under the benchmark's heap changed nothing: 14.5 and 14.1 ms for a mean, against 14.5 and 15.9.

## How it is checked

The audit compares every part with its readings, in test clusters and in the seeded world, where even the smallest slices have families. Twelve safeguards were left out in turn: the patch of a branch's ancestors, the check that a record's families separate the selection,
both bounds on families that cancel, the checks of blocks, the masks, and each comparison of two divisions. Tests fail without each, and without the check of the fine tier one never ended. The last of them needed a test of its own. With a wrong choice of branches, three of eight seeded worlds fail.

## What stands in the way

No step of a mean that cuts slices has over an eighth of its time. These are from its profile with branches.

| share | what |
|---|---|
| 33% | planning, messages, the collector, and the text of cells and reports, for some thousands of sources |
| 21% | the pieces: sifting them, and adding them up at the edges |
| 13% | finding and proving records, patching them, and deriving today's |
| 11% | each source's counts, and its holes if they are listed |
| 10% | finding each slice's groups and branches |
| 8% | the branches' levels |
| 4% | readings that jitter across an edge, which only the day files can place |

- **A grouping by labels opens a slice once for each group.** `by=os,arch` costs 17 ms where no grouping costs 10.5. Opening it once would need all of a task's groups in memory together, and was not built.
- **By machine,** a mean takes about 3.5 µs for each series, of which the tiles are a fifth. A percentile must count every reading, and three quarters of it is that. Together they are a quarter of the class.
- **A list of 200 scattered machines** takes 29 to 37 ms for a mean, and misses its target of half the cost. Each machine shares its tiles with 63 others, so about 27,000 tiles are read. Fetching and checking them is a seventh of the time,
  and decoding and tallying all their lanes about a third. Decoding only the wanted lane, reading by reading, took 40 ms against 29. A loop made for one lane was not built, and by arithmetic would save about a quarter. Peaks of over a day now leave that way: 29 and 29 ms, against 40 and 36.
