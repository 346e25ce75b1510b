# Serving days that are not yet converted

## The problem

Of format 1 only a decoder had stayed. A question decoded every source of every day that it touched, with times and numbers, whatever its step.
Three nodes with 2 billion readings, asked 100 `over` questions a second just after the upgrade, failed 610 of 1,538. The first version had failed none.
Conversion, at low priority, got least of the cores just when it was needed most.

## Options

| option | result |
|---|---|
| convert a page when it is asked for, and cache it | not built. A page costs over a millisecond, and a question about 90 days of 40,000 sources touches 56,000 pages, of which the first version read only the directories |
| convert the days that are asked first | not built, for the same reason: one question asks for all of them |
| bring back the first version's scan | over 1,000 lines, to be run for minutes once |
| outline whole days and whole tiles from the file's running totals, and decode the tiles that an edge cuts | still saturated: nothing failed, but waits were 1.5 to 2.4 s. An hourly step at an offset cuts every tile, and a cell cost about 200 ns |
| **the same, with the totals at each edge worked out from the changes before it** | chosen, in about 200 lines. Cells are decoded only for extremes, levels, raw floats and steps under a quarter of a tile |

## Measured

One run each, alternating, on a machine with a load average of 50 to 85 on 32 cores. Processor time includes the start and a catch-up load.

| p99, ms | light | a site's week | week at an offset | everything | live write | failed | processor time, s |
|---|---|---|---|---|---|---|---|
| the first version, two runs | 23, 29 | 28, 76 | 112, 240 | 130, 239 | 33, 38 | 0 | 60, 67 |
| before (87510c8) | ∞ | ∞ | ∞ | ∞ | 103 | 610 | 208 |
| whole tiles only | 1,492 | 1,741 | 2,423 | 2,083 | 206 | 0 | 158 |
| totals at edges | 70 | 100 | 222 | 201 | 67 | 0 | 145 |
| and a conversion that makes no garbage | 33 | 79 | 337 | 487 | 42 | 0 | 91 |

Over a third of the last two rows' time is the conversion itself.

## The conversion

It writes a day, decodes both files again and compares them. Most of that was reading format 2 one lane at a time, which picks each lane's changes out of
everyone's. A walk over a whole part now decodes a block's rows once. Merges of late parts take the same path. With [the writer's kernels](backlog-memory.md), a core
converts about 20 MB a second, where it did 7.5. Fresh memory for each source's values, three times over, had been a quarter of it, and kept the collector running beside the questions.

A first form lent that memory round a ring, and gave the ring back before the last page was written. No test saw it, since it takes a second merge at that instant. The
page's writer now copies what it is given, which costs less than the copy for each block that it made before.
