# Wide questions, a second time

**The problem.** [At full size](totals-at-full-size.md), every site's week cost 20 to 22 ms and every source's 90 days 50 to 55. Together they were 54% of a mix that must lose a third.
The aim was a third of their cost, and at least half.

**That is missed.** The weeks cost 13 to 21% less, and 90 days 14 to 28% less. Some of that is from other work of the same hours. The cost is spread over a dozen steps, and most of those wait for memory.

## Method

Two clusters of three node processes shared four cores of a Zen 5 with their client, and took turns at the same questions of the benchmark, over HTTP and in JSON. They held 20,000 machines, with 90 days of one metric and 8 of two others, all cached.
The builds were not guided. Figures are processor ms on all nodes, the kernel's included. Each set of answers had the same checksum from both clusters.

The host had a load of 100 to 300 on 32 cores, and one build differed from itself by a third. So most single changes are known only from profiles, taken minutes apart. Nothing was measured at full size.

| three turns of 150 questions, with the files in a file system in memory | c3b05317 | 21e2c1b5 |
|---|---|---|
| every site's week, on the hour | 15.6; 15.5; 14.4 | 13.5; 13.0; 12.3 |
| the same at an offset | 19.8; 19.6; 19.3 | 17.3; 17.0; 15.2 |
| every source, 90 days | 49.2; 40.6; 39.9 | 42.2; 32.7; 28.7 |

The last row falls from turn to turn, as the nodes come to keep curves and peaks. The profiles below had their files on a disk.

## Where a week went

This is a mean at an offset, at c3b05317, in a profile that came to 19.8 ms. It has 190 slices, 32,000 edges, 25,000 cells, 20,000 reports and 4.5 MB of text.

| step | ms | for each unit | its floor, by estimate |
|---|---|---|---|
| the edges | 3.2 | 100 ns | 30, to bring 16 MB |
| finishing the cells, and packing them | 1.3 | 52 ns | 10 |
| counting, packing and ordering reports | 1.8 | 90 ns | 15 |
| finding the books, and asking about their files | 1.2 | 6 µs a slice | 1 |
| readings whose jitter may lie on either side of an edge | 0.7 | | |
| text | 2.3 | 0.5 ns a byte | 0.15 |
| the client's socket | 1.5 | 0.33 ns a byte | the same |
| selecting and dividing, on the asked node and on the replicas | 1.8 | 9 µs a slice | |
| barriers of 96 shards | 0.9 | | |
| replies between nodes | 1.0 | 1 ns a byte | |
| Go's scheduler, ticks, and the rest | 4.1 | | |

No step has a fifth. The running totals are under half, so even free ones would not have halved the week.

## Each change by itself

| change | before | after | measured by |
|---|---|---|---|
| Figures and counts are spelled eight at a time in AVX-512, at full width, and the unwanted bytes are squeezed out. The kernel also takes figures up to 2⁵³ and infinities | 1.12 ms a week | 0.51 | profile |
| A report is a form that one kernel fills in | 0.89 | 0.47 | profile |
| Most reports travel in 17 bytes, not 33, and the asked node orders those and not places in the replies | packing, passing over and reading: 0.42 | 0.2 | profile |
| A bundle of eight days has the days' totals and all that a question asks of a record before it reads any. The book drops it when a record changes | opening the slices for a mean of 90 days: 6.4 | 5.0, with the next row | profile |
| The next four slices are prepared in steps, which ask memory for their books, records and counts | the same for a week on the hour: 2.2 | 1.8 | profile |
| One kernel in AVX-512 adds a day's edges straight to their sums | 3.2 | 1.7; 2.0 | profile |
| A file is asked about through its last descriptor, without holding that | 0.76 for 90 days | 0.63 | profile |
| **A node keeps the packed curves that it has sent,** by a hash of the records that they add up | peaks and percentiles of 90 days: 90; 81; 80 | 73; 56; 59 | turns |
| **A record keeps the floors and peaks of its hours** | the same: 85; 72; 69; 68. Of a week on the hour: 21.5; 18.3; 18.7 | 70; 62; 69; 62. 18.9; 17.3; 17.3 | turns |

The last two gain nothing for the first such question. A sent curve is found again only if the node answers for the same slices of the group. It did with three askers at once. In a storm shards move to the less busy replica, and we did not count how often it is found then.
There, with a node killed, packing curves for other nodes took 1.9% of the survivors at 300 questions a second, half of it for parts of slices. It had taken 3.5% at 380. Neither run had a failure or a wrong answer.

## What failed, and wrong guesses

- **I took the waits for memory to be latency, which prefetching hides.** Preparing slices moved about half of the wait into the instructions that prefetch. Asking for the edges of 90 days twelve days ahead, and not four, gained nothing and was not kept.
  Each edge touches three pages of a mapped file, and we think that translating their addresses is the limit. The files have about 1 MB each, too little for a huge page. The host had no counters to tell.
- **The asked node answers alone.** On three nodes it holds every shard. A week took 12.4, 11.0, 16.2 and 15.0 ms against 14.0, 12.2, 17.3 and 16.8, and 90 days 28 and 30 against 33 and 35. Its first 200 questions took 26.5 against 18.3.
  Each node would load, check and patch three times the records, and read the jitter from files that it does not cache. So this was only tried, with one line in the router.
- **Faster kernels for peaks.** A piece takes 0.5 ns and the slots come at 20 GB/s, so only reading less could gain.
- **Leaving out the hours that cannot have the peak.** Each hour has three spare bytes for a bound. But two or three hours of each day would remain, each with its own waits for memory, and they would cost most of what the whole day does. Not built.
- **The storm was to make these questions dearer.** With a backlog and a node killed, patches were 5% of the survivors at 380 questions a second. Their number follows the writes and not the questions, so their share falls as questions rise.
- **Allocation.** A week allocates about 0.4 MB on all nodes, in dozens of places.

## What is left

| idea | computed gain, of the mix |
|---|---|
| Keeping a selection's slices, groups and rosters for as long as the inventory stays the same | 3% |
| Cells as columns from the edges to the text, finished eight at a time | 2% |
| Percentiles in 32 bits, and without the hours that a record's peaks rule out | 1.5% |
| One notice from the system for all files of totals, in place of a question about each | 0.7% |
| An hour's totals, pieces and codes on one page | up to 1%, and whole days would read more |

## How it is checked

Lists are compared with `strconv` on all three kinds of processor, and the kernel for edges with the plain adder on random records. The other changes are compared bit for bit with a cluster that has no totals, through late readings, ends, retractions and damage.
Each of their safeguards was left out in turn, and a test failed. One has none: a bundle is made only of records from one file, and two files of the same days exist only while one is being replaced.
