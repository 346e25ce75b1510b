# Rows of 64 sources: storage format 2

Commits 5270f94, 103285a and b56862e. The design that lost is format 1, whose scan is whole at 7c55923.

## The problem

Two things were wrong with format 1, and they looked as if they pulled in opposite directions.

- **The scan was four fifths of a question's processor time.** A week of every site at an offset took about 730 ms of it.
  It has 6.7 million bucket edges, and format 1 decoded one source's cell for each: a branch for each change, and
  nothing for a vector to do. A thousand questions a second would have needed 80 cores.
- **It took more bytes than VictoriaMetrics on every metric.** Each tile stored six lists so that an edge would cost only that tile.

## What was chosen

**Turn the page on its side.** A row is one slot of 64 sources, kept as a mask of the lanes that changed and their changes. One
pass of AVX2 then moves 64 sources by a slot, and an edge is decoded once for all of them. It works because sources of a metric
share a period, whatever their phases: an edge inside a slot takes the row before for the lanes whose phase is later.

**Let the file and the memory differ.** That is what removed the conflict. A file has no checkpoints at all, and its masks and changes
are Huffman-coded. Loading a block checks it, decodes every row once, and lays out tiles of 60 rows with their checkpoints and extremes. The node's cache keeps that form.
So the bytes that make a scan fast are never on disk. The price is a cold read, which decodes six hours to use one edge.

## Bytes

`go test ./internal/store -bench Write`: 2,000 simulated machines for a week, with everything in the files counted.

| bytes a reading | `running_jobs` | `free_cpus` | `queue_length` | `load` | `disk_free` |
|---|---|---|---|---|---|
| format 1 | 0.386 | 0.470 | 0.350 | 1.392 | 0.941 |
| the best peer, measured earlier | 0.282 | 0.413 | 0.255 | 1.19 | 0.622 |
| format 2 | 0.228 | 0.323 | 0.204 | 1.101 | 0.421 |

Rows without an entropy code came to about 0.30 for `running_jobs`, by calculation: that was not built. The masks alone are 0.125 a reading,
however few bits are set. Huffman is the rest of the gain. It is `huff0` from the compression library that was already a dependency.

## The scan

`go test ./internal/store -bench Fold`, nanoseconds for a source's day, with the cold first pass included. These are single runs on a machine
that was several times overloaded, so trust factors and not digits.

| buckets | format 1 | format 2 |
|---|---|---|
| `running_jobs`, sum, 83 s | 11,840 | 2,830 |
| 5 minutes | 6,069 | 1,309 |
| an hour | 1,308 | 633 |
| maximum, 83 s | 16,965 | 3,042 |
| an hour | 1,362 | 613 |
| `load`, sum, an hour | 2,518 | 564 |
| floats that are no short decimals, sum, 83 s | 13,397 | **21,378** |
| an hour | 8,731 | 4,752 |
| a day | 7,359 | 1,363 |
| one source's readings, decoded | 41,516 | **59,610** |

**Two rows got worse.** Arbitrary floats have no integer rows. They lie in loose blocks, lane by lane, and at short steps they pay
for a table that was laid out for rows. The goal for them was three times faster, and it is missed. Reading one source must now pick its
changes out of everyone's. Counting the mask's bits below its lane takes a third of the time of decoding the rows, but is still slower than a cell of its own.

## Each later change, by itself

Processor milliseconds of one question, from `go test ./internal/query -bench Questions` on the same busy machine.

| change | question | before | after |
|---|---|---|---|
| the store sums whole rows for levels, and no lane is decoded (103285a) | deriving a week's totals of 40,000 sources, cold; before is format 1 | 20,800 | 1,600 |
| | the peak of a week, for a selection that cuts slices | 4,453 | 796 |
| | a site's day at 83 s, by a label | 367 | 102 |
| no memo of the slots in which the edges lie | a site's day at 83 s | | 11% less |

## Wrong guesses

- **A cache entry for each block.** It seemed the natural unit. But once an edge costs little, looking its block up costs as much again.
  A page and its loaded blocks are now one entry, which is put in again when it grows (b56862e).
- **That the scan would then be arithmetic.** Of about 380 ms for a week at an offset, expanding changes took 30 and passing over rows 15. Waiting for memory took
  about 55, and the holes about 70. A week's blocks of all sources are far larger than any processor cache, and each is touched once.
- **That format 1's memos would still pay.** They remembered each source's totals at a dashboard's edges. They and the cache of directories are gone. Hourly
  summaries stay, since a week on the hour is still several times cheaper from them.

**`over=last` went through every tile of a bucket,** and decoded each in which some lane's readings end. With 64 lanes and ordinary gaps that is often. No benchmark had long buckets of
`last`, and it showed only in a profile of the whole mix, where that loop was 17%. It now goes backwards from the edge, and stops once every lane has a reading (e55f13a). Daily buckets fell from 766, 727 and 750 ns a
source-day to 306, 159 and 279, in alternate runs. Hourly ones did not change.

**Picking one lane's changes straight from the packed bytes lost.** Reading one source widens all of a tile's changes to use 60 of them, which looks wasteful: it was 16% of a node's time
while a question for each machine's peak ran. Fetching only those 60, and stepping through the patches beside them, took 88 µs a source-day in place of 65, and 98 in place of 85 for `load`. The vector pass over 3,840 numbers is cheaper than 60 scalar
look-ups. What would help is to decode a block's rows once for all the lanes that a question walks.

## Writing

Format 2 made a backlog dearer: values are turned on their side, one store at a time. Three things were tried on `BenchmarkWrite`, and judged by each function's share of a profile.

| change | result |
|---|---|
| a vector compare finds a row's mask, and only the lanes that changed are visited | finding changes fell from 4.4 ns a reading to 2.2 to 3.5; kept |
| filling rows in even runs, without the arithmetic of offsets | 4.7 ns before and after: it waits for its stores, not for arithmetic |
| padding rows to five cache lines, so that a lane uses every set of the cache | 4.1 ns before, 5.2 after |

Loading 13.6 billion readings into six machines of four cores took 247 s before the first of these, where the first version took about 190. What is untried is to transpose eight lanes at a time in registers.

## Conversion

A node reads format 1 source by source, about ten times slower, and a chore merges each day into format 2, the newest first. It decodes what it wrote and compares
every reading bit for bit before the manifest names it. Replicas compare only their holes, so a fault in the converter would otherwise cost all three copies alike.
The assembly has a portable twin, and a fuzz test holds the two together.

## What the whole mix gained

Far less than the tables above promise. On the same six machines, the store's share of an `over` question of the mix fell 1.8 times, and the question as a whole about 1.3 to 1.4 times. The goal was four.

The roofline for a week at an offset: 168 edges in each of about 780 pages, at a mean of 30 rows, is 3.9 million rows. A row is eight dependent steps of mask, count, permute and add, so
about 25 cycles at best, or 30 ms in all. Widening changes, summing rows and turning heights into floats are each about half as much again. Holes cost as much as all that, since each source's timeline
is a separate trip to memory. So this design cannot go much below 150 ms on these cores, and it takes 470. The first version took 730. A thousand questions a second needs about 100.
For `over`, that takes something that shares work between questions, as totals do for levels.

## Left

- A page is 64 sources that have data that day, so lanes shift between days, and a slice can straddle two pages. That is about a quarter more decoding than aligned pages would need.
- An edge late in a tile decodes forwards from the tile's start. Going backwards from the next checkpoint would halve the mean.
- Writing a page takes 27 to 43 ns a reading, where format 1 took 10 to 34, on that busy machine.
