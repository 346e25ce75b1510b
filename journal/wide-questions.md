# Wide questions about whole sites

**The problem.** With [running totals](running-totals.md), a week of every site still took 22 to 26 ms [at full size](totals-at-full-size.md), against a roofline of about 6. A peak of 90 days took 131, against 25.
On six machines, compression and TLS were another sixth of a node. The aim was twice the roofline for each class, and 1.3 times less for `over` questions than at 448d370c.

**Means gained about a fifth, peaks a fifth to a third, and compression a third to a half. No class is within twice its roofline, and `over` gained only about a twentieth.** The last two sections say what stands in the way.

## Method

Two clusters of three nodes shared four cores of a Zen 5 with their client, and took turns at the same questions of the benchmark. They held 20,000 machines, with 90 days of one metric and 8 of the others, all cached.
Figures are processor ms on all nodes, for JSON over HTTP. About a tenth of each is what idle nodes use meanwhile. The host had a load of 40 to 110 on 32 cores, and one build differed from itself by a fifth.
So a small gain is known only from its share in a profile, or from a benchmark of its part. Every answer had the same bytes from both clusters, and also from 448d370c but for its head.

| three turns each | 4fd1e827 | 679ee084 | roofline |
|---|---|---|---|
| a week on the hour, mean | 16.9; 25.9; 15.9 | 13.8; 14.1; 13.3 | 5.8 |
| the same, peak or percentile | 27.0; 25.9; 24.3 | 20.0; 19.2; 18.0 | |
| a week at an offset, mean | 20.3; 20.8; 19.7 | 17.1; 14.7; 16.3 | 6.5 |
| the same, peak or percentile | 29.0; 30.4; 33.8 | 23.2; 23.8; 24.1 | |
| 90 days, mean | 23.7; 22.3; 23.0 | 20.9; 20.8; 22.0 | 7 |
| 90 days, floor or peak | 149; 130; 119 | 104; 82; 76 | 25 |
| 90 days, p95 | 117; 127; 118 | 103; 96; 101 | 25 |
| a site's week | 2.6; 2.7; 2.8 | 2.3; 2.6; 2.2 | 0.6 |

The second build also has other work of those hours. Its totals lie in mapped files, and checking those is 1 to 5% of these questions.

## Each change by itself

| change | before | after | measured by |
|---|---|---|---|
| Levels of peaks add up in 32 bits, and a sole curve hands its floats to the merger without columns | 90 days, p95: 145; 159. Peaks: 119; 120 | 126; 123. 105; 106 | turns |
| Floors and peaks come straight from those 32 bits, and a kernel steps the pieces | 90 days: 126; 130 at 4fd1e827 | 88; 77, with the row above | turns |
| Lists of numbers are spelled four at a time, in AVX2 | 22.1 ns a float | 6.2 | `BenchmarkAverages` |
| With that, columns move as blocks, and means are finished in one loop | on the hour: 16.3; 17.1. At an offset: 24.1; 23.6 | 16.2; 14.7. 20.8; 21.0 | turns |
| Reports take counts from a table with their lengths, and are prefetched a batch ahead | 2.5; 2.7 ms for 40,000 | 2.0; 1.8 | `BenchmarkText` |
| Gaps keep the text of their epoch, and varints go by the word | 1.4; 1.9 ms for 25,000 | 0.8; 1.1 | `BenchmarkText` |
| One kernel cuts all hours of a record, with what lies within each slot, and prefetches the next record meanwhile | 22% of a week at an offset | 14% | profile |
| Replicas leave out a lower bound that equals the figure, and tails that are all 0 | 44 bytes a cell | 32 | count |
| A large area is divided in one step | 1.7% of a week, all of it for `disk_free` | not measured | |
| The counts of eight days are added up once | 13.5% of a mean of 90 days | 10% | profile |
| `numzip` finds all phrases first, and then codes them | a week 5.1; 4.2; 4.6 ms. A site's holes 0.85; 0.81; 0.83. PromQL 2.8; 2.8; 2.5 | 2.7; 1.9; 2.7. 0.64; 0.53; 0.55. 1.2; 1.3; 1.5 | saved answers. They are 1 to 3% longer |
| The least round trip of a connection chooses its compressor, at each request | on six machines, 2.3% of a node was thorough gzip, for clients that seemed over 10 ms away in their handshake | not measured | |
| The records of TLS leave 128 KB at a time, to clients and between nodes | 195; 201; 195; 169 µs for the sender of 128 KB | 140; 142; 115; 135. The receiver gains as much | a bare connection on loopback |

[An earlier try](answer-cost.md#what-did-not-pay) had dropped the last of these, for a gain of a tenth. Between real machines those system calls are 3.3% of a node.

**Floats without a table.** A float's fraction times 10⁸ splits exactly into a whole number and a rest, with two fused products. The rest times a small power of ten does so again. So the shortest text needs no 64-bit product, which AVX2 lacks.
The kernel takes 0 and all from 0.5 to 2²⁶, and lists were compared with `strconv` on 12 million floats, within that range and outside it.

**Phrases.** The old compressor began each search where the last match ended, and so waited for a chain of loads each time. The places of all phrases follow from the bytes alone. Whatever the kernel does not know goes the old way, which other processors also take.

## What failed, and wrong guesses

- **I expected 17 ms for the slots of 90 days, and got 40.** A piece takes 13 instructions, and still 2.4 ns, or 1.55 in a loop by itself. A core that shares its units does about seven instructions in a nanosecond. The rooflines assume twice that.
- **The kernel for phrases first gained nothing.** Two field names had one hash, so each report left the kernel twice. Then the place of each phrase was found by adding to the last, which brought back the chain of waits that the design was to break.
- **Asking for a record's hours waited for them,** since Go's check for nil reads through the pointer. Mending that only moved the wait: in mapped files most of it is the translation of addresses.
- **The collector seemed to take 5%.** Those were the collections that Go forces every two minutes. 1,400 weekly questions caused none. Each allocates 0.7 MB.
- **A checksum without a loop for its last bytes** read its first vector through a mask. It was no quicker at 900 bytes, and 3.5 times slower in one run at 3,000. It was not kept.
- **Patches were not the cost.** With live writes and a backlog, they and deriving were 5.5% of a cluster that answered only weeks.

## What is left of level questions

This is a week at an offset, before the last six rows above. No function outside the kernel has over 6%.

| | % |
|---|---|
| the edges of 32,000 hours | 14 |
| finishing and writing cells | 7 |
| counting and writing reports | 6 |
| finding 190 books, and checking their files | 10 |
| readings whose jitter may lie on either side of an edge, which the store must decode | 4 |
| planning, merging and ordering | 6 |
| text | 12 |
| the client's socket | 8 |
| messages, barriers and ticks | 11 |
| Go's scheduler, and the collection that fell into this profile | 12 |

Each idea that is left gains about 1% of the mix, or less. These gains are computed from profiles.

| idea | gain | why it was not built |
|---|---|---|
| Each hour's extremes in the record | a third of a floor or peak by site; 1.3% of the mix | Half of the machines are in sites of several slices, whose peaks do not add up. All other questions would read a seventh more |
| The bounds as codes of their own | a sixth of a peak | A third more bytes in each record |
| Keeping each day's curve of a whole node or region | two thirds of those peaks; 2% of the mix | One more cache, for one question in 500 |
| The jitter in the record | 3% of the mix | It is as large as the rest of the record |
| Compressing straight from the reports, with no search | 3% of a node whose clients are 1 to 10 ms away | The renderer would have to know the compressor |

## `over` questions

Four turns at 400 questions took 14.7, 14.8, 14.5 and 13.1 ms at 448d370c, and 14.7, 13.0, 13.5 and 14.2 at 748e8025. All that gain is outside the scan, which is 72% of the mix.

| | % of the mix |
|---|---|
| reading, checking and decoding tiles and figures | 41 |
| adding lanes to cells | 11 |
| holes, for irregular buckets and for reports | 10 |
| rounding cells | 3 |

**Totals cannot give `over=avg` the same bytes.** Each source's mean is rounded by itself, and those are added exactly. By estimate, the roundings of 100 sources move the sum by a few hundredths of its last place, so some cells in a hundred would differ.
Their bound is as wide as that place, so no test can tell which. And the sixth of the sources that have a hole in an hour need their own sums at both edges. Nearly every tile has one, and is decoded for all 64 lanes or for none.

| idea | computed gain |
|---|---|
| Counts of sources and of readings from the totals | 5% |
| Each hour's finished cell of `avg` and `sum` in the record | 7%, for a sixth more bytes and a patch of its own |
| Six more kernels in AVX-512, and one pass in place of three over the counts | 8% |
| Reports from the totals | 4% when idle, and a loss in a storm, where these questions would pay for patches |

Only the first three together might reach 1.3, with some 800 lines, and only on processors with AVX-512. None was built.
