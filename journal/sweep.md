# Sweeping tiles: memory is the roofline

Commits 9872232, 2094d13, 8ba4d53 and f5adaa7. The kernels in AVX-512 lost, and are whole at deaa759.

## The problem

[rows.md](rows.md) ended with a week at an offset at 470 ms, of which decoding explained a fifth. That is 3.5 µs for each of 131,000 edges of a page. Counting
instructions had suggested a tenth of that, so the first step was to measure the memory: random places in 3 GiB, with a small C loop, while other work ran.

| ns for each place | 64 bytes | 256 | 1,024 | 4,096 |
|---|---|---|---|---|
| each waits for the last | 621 | 571 | 934 | 1,470 |
| asked for eight places ahead | 71 | 100 | 289 | 1,623 |
| the same with huge pages | 59 | 64 | 150 | 712 |

**One dependent trip to memory costs more than sweeping a tile.** An edge made about five, one after another: the cache's hash table, its entry, the page, the block, the tile.
And it needs about 1 KB, so even with every trip overlapped it cannot take under 150 to 290 ns. That is 20 to 38 ms for the week.

## What was built

- **Plan, then sweep.** A page's directory tells which tiles have edges. Those go in a queue. A tile's place is asked for twelve visits ahead, and its bytes six.
- **No hash table in a long scan.** A part points at its cached pages, and eviction clears the pointer. One use in 16 is still told to the cache. A short scan always is,
  so what small questions need is also what stays.
- **Fewer lines.** A page and its heads are one piece of memory. Pages with the same sources share one handle, where 256 bytes were compared, and small whole numbers share their bases.
- **A day in one addition,** if it lies within a bucket.
- **Words.** Heights of up to 13 bits are kept as 16-bit lanes, so a row, its sums and its counts fit twelve registers, and no row is stored. `PSHUFB` spreads the changes.
  The 32-bit path needs `VPERMD`, which is slow on Zen 3. An edge in the second half of a tile is reached backwards from the next checkpoint.
- **The newest page first,** so that `last` loads one block of a long bucket and counts the others from their directories.

## Figures

`BenchmarkMix -mix over`, 40,000 machines, 90 days, 20 threads, on quiet machines with Zen 3 cores. Processor ms of a question, as the median of three runs. Neighbouring
rows of one pair alternated on one machine. Other work landed between the pairs, and from the third row on the hourly summaries are warm, which alone is 9 ms of the mean.

| | light | a site's week | on the hour | at an offset | labels | 90 days | mean, with its range |
|---|---|---|---|---|---|---|---|
| before (cafd287) | 3.6 | 13.8 | 243 | 409 | 58 | 657 | 54.5 (53.6 to 54.9) |
| the queue and [regular sources](regular-sources.md), with the AVX-512 kernels unusable (deaa759) | 4.8 | 14.4 | 221 | 416 | 61 | 442 | 50.8 (46.1 to 53.2) |
| words in AVX2, whole days, prefetches mended (8ba4d53) | 3.1 | 7.8 | 64 | 291 | 43 | 292 | 29.7 (28.4 to 32.4) |
| and huge pages | 2.8 | 7.4 | 54 | 261 | 40 | 252 | 26.7 (25.6 to 29.5) |

## Wrong guesses

- **That AVX-512 was there.** The development machine has it, and its masks make these kernels short: a row is four expanding loads. They were written first, with a plain loop as the fallback. The first quiet
  machine had none, and there small questions became a third *slower*. The fleet is mixed, so the one set of kernels is AVX2. On a busy Zen 5 the wide kernels were not clearly ahead, since the sweep waits for memory there too.
- **That the prefetches worked.** The loop began at the range's first byte and stepped by 64, so it left out the last line of most ranges, and a list of 64 bytes got one of its two. And a method on
  a page that was not yet fetched began with Go's check for nil, which is a load: 5% of a 90-day question was spent waiting in the function that was meant not to wait.
- **That huge pages were worth 3%** ([cache.md](cache.md)). That was true of a scan that mostly waited for one trip at a time. With trips overlapped they are worth a tenth.
- **That instructions could be counted.** By count an edge is about 2,900 operations, or 350 ns on a core that two threads share. It takes 1.1 µs on those machines.

## What stands in the way

A week at an offset is now 58% sweep, 14% combining, 6% reports and 8% merging and writing, and no function has over 8%. The sweep's floor on these cores is about 45 ms by operations and 20 to 38 by
memory; it takes 145. Fusing an edge's nine kernels into one might reach 100, which would take the mean question from 27 to 25 ms. 1,000 questions a second needs about 16.

Denser forms trade one limit for the other. Nibbles without masks would cut a row from 70 operations to 18, but take 1.6 times the memory, and the full archive already does not fit. They were not built.

A cold block costs 80 µs (`BenchmarkCold`): 30% is Huffman decoding, and 48% the one pass that checks it and lays out its tiles.
