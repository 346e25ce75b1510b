# Questions by labels

**The problem.** At full size a level question of the class `labels` took 42 to 47 ms, which was 45% of the mix, against a roofline of 3.7. A selection that cut a slice read the tiles of all its lanes, so [running totals](running-totals.md) did nothing for it.

**The decision.** Each record also has the levels of the slice's [families](../docs/internals/storage.md#families): its machines with equal labels. They lie in the files of [stored totals](stored-totals.md), so they cost no heap. A part of a slice is read from the whole slice's record.

**The result.** The class costs 1.7 to 1.9 times less, and its questions that cut slices 1.9 to 2.5 times less. **The aim of 10 ms is missed.** Questions by machine and lists of scattered machines gained next to nothing.
[A second pass](#a-second-pass-on-real-nodes) took another eighth off the class and a third off such lists, and missed its aims too.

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

## A second pass, on real nodes

At full size the class took 19 to 25 ms, and the aim was 8. **That is missed by far.** A list of 200 machines was to cost half as much, and costs 0.62 to 0.79 times as much.

Three node processes shared four cores, with 20,000 machines and 90 days of `running_jobs`, so each question has its full size. They were asked the same 600 questions over HTTP, six at a time, in JSON.
The host had a load of 110 to 130, where whole runs that took turns differed by a fifth and showed nothing. So both clusters ran at once, and took turns every 24 questions. Neither build was guided, and all files were in memory.
The later program (d89a3f99) also has that hour's work on [wide questions](wide-questions.md) and on fixed costs. All answers had the same checksums.

| processor ms, in a second round | share of the questions | c3b05317 | d89a3f99 |
|---|---|---|---|
| a mean that cuts slices | 32% | 10.2; 11.0; 11.6 | 9.3; 9.7; 10.4 |
| such a peak | 6% | 34.9; 27.6; 29.8 | 30.9; 23.7; 24.1 |
| a mean, grouped by labels | 20% | 14.7; 14.9; 14.0 | 13.2; 13.2; 12.6 |
| such a peak | 4% | 29.3; 32.1; 33.4 | 26.2; 28.6; 23.6 |
| a mean by machine | 12% | 20.3; 22.1; 24.0 | 21.7; 19.6; 21.5 |
| a percentile by machine | 1% | 94; 92; 88 | 82; 88; 76 |
| a mean of whole sites | 15% | 5.7; 6.4; 6.2 | 5.3; 5.0; 4.6 |
| **the class** | | **15.3; 15.7; 15.9** | **14.1; 13.6; 13.5** |
| the same in the first round | | 17.4; 17.9; 17.1 | 15.3; 15.9; 15.6 |

| `bench full --steps cuts`, five metrics; ns a reading | whole sites | some racks | some machines of each rack | a list of 200 |
|---|---|---|---|---|
| c3b05317 | 0.31; 0.43; 0.46 | 0.18; 0.32; 0.36 | 0.25; 0.22; 0.24 | 19.1; 19.6; 20.2 |
| d7c341d7 | 0.57; 0.62; 0.61 | 0.26; 0.24; 0.24 | 0.21; 0.21; 0.22 | 15.0; 12.6; 13.3 |

Whole sites come first after a start, and ranged from 0.31 to 0.58 for the earlier program and from 0.34 to 0.62 for later ones. I did not find out whether their rise here is noise.
With `running_jobs` alone, whose tiles are small, a list fell from 31 to 36 ms to 15 to 18.

### Each change

The host was too noisy to time these apart, so they are shares of a profile of the questions that they serve.

| change | before | after |
|---|---|---|
| Each branch's hours lie together, and one kernel adds up many days in 32 bits, asking memory ahead (82e6b8d2) | 10% of the class | 6% |
| Selections and groups are sets of bits, with their values taken from the slice's index (5a9a0d32) | 11% of a grouped mean | 8% |
| Each step of a selection is taken for 32 slices at once (a4f13f9e) | 15% of a mean over a few days | 13 to 14% |
| By machine: no map, lock or look at a machine for each series, and four pages for each reading of a head (b76f9d98) | the scan had 55% of a mean | 50% |
| A machine's percentile lists the readings beyond its bound, and counts only those. Its hints come a day at a time (df057173) | 73% of it | 60% |
| Up to four lanes of a page are read alone, with a kernel that finds a lane in all 60 rows at once (e213ff5b). A replica looks up a list's names, and does not test every machine | 28 ms for a list | 24, and 17 once names were found by their address |
| Their tiles are copied one by one, while memory brings the next (fea9fa60) | 35% of a list | 27% |
| A question that cuts slices is kept from the replica without families (902dfce6) | 0.4% of the shards went there, and took up to 12% of a peak | none, while another is sound |
| A patch copies a branch's other hours in one run, and keeps a tier that it does not touch (d7c341d7) | 2.3% of a storm | not timed |

`BenchmarkSum` in `contour` has an hour of a branch, from days that no cache holds. With the hours of all branches side by side it took 86 ns, and 54 with each branch's together. Both had a kernel of 64 bits that took a list of hours.
The kernel of 32 bits, which reads the table itself, takes 37 ns, and 19 from the processor's cache.

### What lost

- **Whole days of a part from its lanes' counts,** in place of its pieces. Adding the days was 16.4% of a mean before, and 15.2% after.
- **A few slices at a time for all groups,** so that later groups find the records in a core's cache. Adding them stayed at 25% of a grouped mean. Both are in 1f8061ee, which the next commit removes.

I had taken the cost to lie in the bytes of each day. But means over at most eight days cost about what those over 90 do. Most of it is for each slice, source and edge.
I also expected the gains to add up to a third. The profiles showed a fifth, and the clock an eighth.

## What stands in the way

These are from a profile of the whole class, of 12.9 ms. No function has over 7%.

| ms | what | its floor |
|---|---|---|
| 1.6 | the pieces of parts: sifting them, and adding them up at the edges | About 1,500 days of parts, of 7 kB each: 1 ms at 10 GB/s |
| 1.3 | opening records, once for each group, and counting their lanes | By arithmetic, opening once would save a third. It was not built |
| 1.3 | peaks and percentiles of groups that span nodes | The same 2 kB for each branch and day. Their curves travel, at up to several MB a question |
| 1.7 | questions by machine, on the replicas | A percentile decodes nearly every tile. Only sums by value for each machine and day would avoid that, and they need disk |
| 1.2 | branches within the hours of edges, readings that jitter across one, and reports | |
| 1.0 | writing and sending the answer, which has 840 kB | |
| 1.2 | planning, selecting and merging | Copying the selected sources is mostly the cost of fresh memory |
| 3.6 | barriers, messages, waking threads, and the collector | |

A mean of whole sites, which needs no family, takes 5 ms here. So 8 ms would leave 3 for all that labels add.

With five metrics and too little memory it is worse. With 4,400 machines and 1.8 GiB a node, a percentile by machine spent a third of its time in the kernel, most of that on evicting files to read others.
A percentile of `load` by machine cost four times that of small integers, in a handful of questions, since its readings are too varied to be counted by their height.
In a storm, patching records is 7% of the nodes' time.
