# Scanning format 3 where it lies

From "Pack and unpack lanes and tiles for format 3" to "Add a bucket's means and their bounds in one pass". [format-3.md](format-3.md) is the design.

## The problem

`over` questions were answered from a cache of decoded pages and one of hourly cells. At full size both missed, and the mix took about 116 ms. A prototype without caches scanned it in 18.9.
It added floats, and had no `last`, `min`, head, late parts or timelines.

Times are processor ms on a Zen 5 that others kept at a load of 35 to 95 on 32 cores. Repeats differed by up to a tenth, so two versions were run side by side where the table says so.

```sh
go test ./internal/query -run - -bench Mix -benchtime 1x -args -mix over -machines 40000 -days 72 -dir DIR
```

## What was built

- A **sheet** is 64 lanes of heights, in either format. A **route** says, once for a group, which buckets take the day's figures, an hour's, or rows. A **walk** follows it through each page, and pours into a table or into the areas of a level.
- An hour with one edge decodes only the shorter side, forwards or backwards from a checkpoint. The other side is the hour's figures less that. Extremes need both sides.
- Jitter is decoded only for a lane with an edge within its reach. For `last`, any time in the reading's slot will do, since holes are whole slots.
- A task is a slice, or several small ones, so a group is opened once.
- **Format 2 is a sheet too.** A block is decoded whole if its directory is not enough. That deleted 3,000 lines.
- **Some lanes of relayed data** need no path of their own. If a row has k slots, the area before slot s is the sum of the readings before s, s − 1, and so on k times, less what the last reading of each chain does not stand for.
  Only a lane that jitters across slots goes reading by reading.

## Where it stands

| | light | a site's week | on the hour | at an offset | labels | all 72 days | the mix |
|---|---|---|---|---|---|---|---|
| the first version | 3.1 | 11.2 | 178 | 441 | 52 | 417 | 46.8 |
| now, two runs | 2.6; 3.0 | 7.5; 10.1 | 143; 160 | 338; 336 | 40; 45 | 387; 396 | **37.5; 39.4** |
| the prototype with its reports and JSON, under the same load | | 3.5; 4.2 | 47; 52 | 194; 201 | | | |
| format 2 without a cache | 6.0 | 47 | 1,251 | 1,364 | 142 | 3,508 | 221 |

**That misses the 33 ms that the headline needs, and does not beat the prototype.** The files were in tmpfs, whose small pages cost about 8% in look-ups, and the prototype's were on a disk.
Three real nodes with 10,000 machines and 90 days took 13.8 and 17.6 ms before heads were shared, then 12.8 and 13.2. A last run gave 22.3, though its classes add up to 12.7; the cause was not found.
That size still has 300 sites, so it costs far more than a quarter.

On format 2 the level mix took 379 ms. With 24 cores that is about 90 `over` or 55 level questions a second during an upgrade. Huffman codes are a third of it.

No part of what is left is large. These are the shares on the real nodes, before the last change:

| reads | decoding and tallying rows | cells | timelines and reports | pouring, with `last` | checksums | figures and heads | the rest of the scan | outside the scan |
|---|---|---|---|---|---|---|---|---|
| 19% | 11% | 14% | 11% | 6% | 2% | 5% | 12% | 20% |

## What each change gained

| change | gain | cost |
|---|---|---|
| rows in AVX-512 | a tile is decoded in 210 to 310 ns for 460 to 540, and tallied in 65 to 85 for 140 to 225 (`BenchmarkRows`) | a second set of three kernels |
| CRC-32C by carry-less multiplication | 900 bytes in 20 ns for 71; from 4.5% of the mix to 2.5% | our own kernel beside the library's |
| one pass for a bucket's lanes | cells from 13% of the mix to 12%. I had expected twice that | |
| counts from the record of presence, and `across=count` as a count | at an offset, 414 → 362, side by side; the mix 45.4 → 42.1 | 100 lines |
| a metric's heads shared by weak pointers | all days 459 → 405 and 398 → 361, side by side; on real nodes, heads from 9% to 2.5% | up to 64 KiB of garbage for each file and metric between two collections |
| means and their bounds in one kernel | the mix 41.0 → 39.4 and 38.3 → 37.5, side by side | only with AVX-512 |
| some lanes of floats turned into rows, for peaks | 600 → 175 ms in `BenchmarkOddLevels` | |

## What lost

| idea | result |
|---|---|
| The pass over a bucket's lanes in AVX-512 ("Drop the digest in AVX-512" removes it) | About 1% of an hourly week. It waits for divisions and reductions, four times a bucket, and not for instructions |
| Tables a quarter as large, to stay in a core's cache | 47.4 for 41.4: each group is then opened several times |
| The first tiles of all hours together, then the second | Not built. By count it saves 1 ms of the mix at an offset, and costs 3 in further reads for single edges |

## Wrong guesses

- **That the busy host explained the distance to the prototype.** Under the same load the prototype ran as fast as before. Reading, checking and decoding cost about the same in both. The difference is exact cells, timelines, and
  the passes through a table.
- **That rows would dominate.** They are a ninth. A read costs 1 to 3 µs before its first byte, so the number of groups matters more: a second, late part in every day took real nodes from 13.8 ms to 20.3, with some of the changes above between the two.
- **That the head would need a scan of its own.** With 30 minutes in it, it is 9% of a light question and 3% of a week.

## Outside the mix

A week of 1,024 machines at steps of 3,601 s (`BenchmarkOddLevels`), before the last three changes:

| | plain | relayed | machines that live 12 hours | unrounded floats |
|---|---|---|---|---|
| `avg`, `max` or `last` | 9 | 31 to 39 | 36 to 43 | 127 to 197 |
| steps of 61 s | 93 | 222 | 323 | 1,169 |
| by machine | 73 | 121 | 736 | 248 |

Floats take 6 to 10 ns a reading, against about 2 for reading their bytes. Relayed sources go through their holes one by one. Sites of a few machines pay a whole page's price for each bucket:
with 2,000 machines, a week at an offset takes about twice as long as it did from a warm cache.
