# Cells by the batch

From "Add up a bucket for a whole batch of sources at once" to "Drop the translation of a group's pages". It follows [sweeps-and-buckets.md](sweeps-and-buckets.md).

## The problem

[The headline](headline-three-times.md) gave the `over` mix 18.0 ms in its worst run, against a must of 16.5 and a goal of 10. A small question took 2.3 ms, and must take 1.0.
The profile was flat, so this pass counted how often each step runs, and looked for steps that need not.

**The mix gained a tenth. That would just meet the must. The goal and the small question's must are still far off.** No byte of format 3 changed.

Two clusters of three nodes had 10,000 machines for 90 days, on the same eight cores of a Zen 5 without AVX-512, at a load of 55 to 105. They took turns at the same 3,000 questions, and every answer was the same byte for byte.
Each pair is a fresh start with new questions, and the programs changed clusters between pairs. Neither build was guided. **It was not timed on a Zen 3, nor at full size.**

| processor ms | before | after |
|---|---|---|
| small | 1.63, 1.63, 1.43, 1.75 | 1.46, 1.49, 1.24, 1.64 |
| a site's week | 4.0, 4.3, 3.8, 3.9 | 3.8, 3.8, 3.6, 3.6 |
| every site, on the hour | 28.9, 31.8, 28.5, 27.5 | 24.4, 27.7, 25.3, 23.7 |
| at an offset | 46.0, 52.3, 50.5, 48.9 | 43.3, 47.3, 46.5, 44.8 |
| labels | 13.2, 15.4, 13.0, 11.7 | 12.2, 13.4, 12.4, 11.0 |
| 90 days | 59, 62, 77, 56 | 49, 52, 67, 48 |
| **the mix** | 7.52, 8.26, 7.90, 7.49 | 6.75, 7.30, 7.14, 6.77 |

## The work, and its roofline

A build with `-cover -covermode=atomic` counts every block, which no load disturbs. These are for one question, from samples of 8 to 280.

| | small | on the hour | at an offset | labels | 90 days |
|---|---|---|---|---|---|
| sources | 380 | 11,100 | 10,500 | 2,500 | 10,000 |
| groups opened | 6 | 800 | 750 | 1,200 | 8,200 |
| a page's buckets | 2,100 | 35,000 | 33,000 | 6,000 | 10,400 |
| tiles | 120 | 0, but for `last` | 42,000 | 4,900 | 6,400 |
| buckets of irregular sources | 4 | 3,400 | 3,200 | 1,600 | 20,500 |
| MB of answer | 0.06 | 1.9 | 1.9 | 0.5 | 1.4 |
| roofline, ms | 0.6 | 7 | 17 | 4 | 9 |

Hedges account for the sources beyond 10,000. The roofline is an estimate: 1 ns for a source's bucket, 3.5 ns for a tile's row, 0.1 µs for a source, 0.1 ms for a MB read, 1.4 ms for a MB sent, and 0.3 to 1 ms of messages.

The two largest kernels are near theirs. A bucket needs a division for four complete lanes, and one for each lane with a hole, since every mean is rounded by itself. Spreading a sparse row takes 52 instructions, and no other way that I counted takes under 40.
The distance lies in the fixed steps around them, and in waits for memory.

## What each change gained

Two starts of one program differ by up to 5% in the mix, so small changes were judged by their functions' samples, with both clusters in one `perf` run, or else by their share in two.

| change | gain | cost |
|---|---|---|
| One call of the kernel takes a bucket of up to four pages, so lanes are reduced and exact sums grow once. It also finds the extremes for `across=min` and `max` | on the hour 13%, in one pair | 24 KB for each worker |
| A long grid is cut by time, so that all 256 sources still share each bucket. Light scans get no tasks shorter than 1.5 ms | small questions 3 to 13%, and a site's week 6 to 10%. The longer tasks alone gained nothing | each timeline is visited for each block |
| Only expressions get the rounding of figures | from 2.3% of the mix to 1.5% | a second way to finish a cell |
| The contents of sixteen days are fetched side by side, and then their heads' addresses are translated | asking for the next day from 2.1% to 1.4%; 90 days 13% in one pair, with the next two | 70 lines |
| A route is kept while the cuts repeat, and bases are set in a kernel | from 1.9% to 1.3% | a kernel |
| Holes are counted for the report while the scan has the timeline in its cache | about 0.3% | |
| An irregular source's mean goes through the bucket's kernel | from 5.0% of 90 days to 2.3% | |
| A day's hourly sums go straight into the table | on the hour 4%; the mix 0.6% | a kernel and its twin |
| A count takes the present lanes from each chunk | 0.1% | |

The level mix stayed as it was. Outside the mix, means by machine gained 22%, and one machine's week at 31 s gained 16%. Five expressions took 0.97 to 1.08 times as long, in one pair.

## What lost

| idea | result |
|---|---|
| Tables a half and a quarter as large, cut by time | the mix 1.00 and 1.05, where the full size gave 0.95 |
| Varints without branches for listed holes ("Drop the holes without branches") | 8.0% of a site's week for 5.9%. Their lengths are predicted well |
| Searching for last readings lane by lane ("Drop the search lane by lane") | no change |
| Translating a group's pages together ("Drop the translation of a group's pages") | the waits moved from the copies to the prefetches |
| Tiles, checkpoints and figures for each half hour | Not built. By count 3% less in tiles, 2% more in figures, and 0.04 bytes a reading |
| Sweeps of bytes, and of wide heights; a checksum inside the copy | Not built. By count 0.9%, 0.6% and 1.7% of the mix |
| A fresh profile for [the guided build](guided-builds.md), beside the stale one | 1 to 3%, in one pair |

## Small questions

| questions at a time | 1 | 6 | 48 |
|---|---|---|---|
| levels, processor ms | 2.02 | 1.30 | 1.07 |
| `over` | 2.13 | 1.43 | 1.24 |

So a node that is short of cores pays a seventh less than the benchmark's six askers show. With those, a level question takes 10 thread switches, 13 reads and writes, and 330 allocations on all nodes together.
Go's scheduler has 17% of it, the barrier 9% and the text 7%. The ledger of askers has 0.5%, and corrections 0.1%. I found nothing to add to [the floor](floor-outside-the-scan.md).

## Wrong guesses

- **That the steps' gains would multiply.** One pair for each promised 17%, and the whole gave 10%. Each pair had set a cluster that had run for a while against a fresh one, and one start is no sample.
- **That the slowest wide questions would gain most.** They are `last` on the hour, at twice the class's mean, and extremes of wide heights at an offset, at over twice. Their time is in tiles, which hardly changed.
