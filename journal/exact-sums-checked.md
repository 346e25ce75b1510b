# Trying to break exact sums

A check of [exact sums](exact-sums.md) by someone who did not write them. The truth was Python's fractions, and the nodes were real processes.

## What held

Each of nine runs had 7 to 70 machines on 3 to 5 nodes, one of them without AVX2. Twelve kinds of reading went from small integers to denormals,
−0, ±2⁶³ and the largest float64, also mixed within a page. There were holds of up to 40 periods, pauses, terms, a retraction, and limits that were tight, huge or absent.
264 questions, with every `across` but `count`, percentiles and calendar steps, were asked with 80%, 97% and all of the facts, after a flush and a restart,
and of a restored copy.

In about 900,000 comparisons of a cell, no bound missed the truth or moved outwards, and no complete figure was off by a bit. Nodes, JSON and the binary encoding agreed. With `over=avg`, earlier bounds
always contained the final sum of rounded means. The Go tests also pass where the compiler fuses multiplications and additions. The four scripts of the
mended bugs pass as they were. The tests that replace them are as strict, but for one lost case, an incomplete mean of huge values, which is back.

## What did not

| found | mend | options that lost |
|---|---|---|
| In an expression, a sum beyond float64 got −∞ as its lower bound once complete. By other paths it was an exact ∞, also less another huge sum | It is the range from the largest float64 to ∞, and has the value ∞ | An exact ∞ is simpler, but then ∞ − 10³⁰⁸ is called exact. An allowance cannot say a finite distance from ∞ |
| (10¹⁷ + 1) − 10¹⁷ `< 0.5` was certain, and `> 0.5` absent | Where the allowance could change a ruling, the comparison sees the bounds that an answer shows | The same beside 0: `a - b >= 0` would stay possible for ever for equal totals of 10.3 |
| The least allowance was 2⁴⁷ denormals, so tiny bounds moved outwards | 30 unused codes count single ones | |
| A node of the last release got 503 for a `min` or `max` level that cancels over time, with five nodes | The replica sends the steps of that level, which are readings, so the asker's figure is exact. Doubts about one machine no longer need the replica that raised them | An infinite term makes that release panic here, and no reply makes it skip the cell |
| Calendar steps and availability ask several times about one revision. A month-by-month question got 503 after 162 declarations | A pass on a plan that is 64 revisions old plans again. The same question then succeeded beside 476 | Keeping the revision on replicas needs a new message, and memory without a limit. Starting over never ends in a storm |
| Tiny and huge sums in gathered cells were on no account, at up to four times a cell's size | They are | |
| The decoder took sums too large to be written again | It refuses them | |

Readings and expressions name no old revision, and succeeded beside 140 and 280 declarations.

## Very many buckets

No node died, with 1 GiB each and 480 machines. But a replica holds a group's cells until its last task has ended, and those had doubled in size. So from 1.3 million cells of integers it
gave 413, where the last release answered. A scan of over 2¹⁸ cells now keeps them packed meanwhile. All the package's tests also pass with every scan packed.

| question | the last release | exact sums | packed |
|---|---|---|---|
| 61 groups, 1.05 million cells, `over=sum` | 0.3 s, 402 MB | 0.9 s, 763 MB | 1.1 s, 305 MB |
| 1.5 million | 0.6 s, 622 MB | 413 | 1.5 s, 363 MB |
| one group, 1.44 million, `over=sum` | 13 s, 711 MB | 413 | 31 s, 453 MB |
| the same, `then=avg` | 1.3 s, 730 MB | 413 | 9.2 s, 408 MB |

Each is one run on a busy machine, with the peak of the fullest node, which includes earlier questions' garbage. Readings that mix 10⁻³⁰⁰ and 10³⁰⁰ take a node to its soft limit, of which
at most 570 MB were live before the packing. Their levels can still get 413 from half a million cells, since each sum has 250 bytes of digits.

## What stays

- An expression takes a sum of rounded means for the truth, as Prometheus does. So with the means ⅓, ⅔ and −1, `sum(avg_over_time(…)) < 0` is certain. Honest bounds need the size of the
  largest mean in every cell, summary and message.
- A strict filter's bound is the float64 next to its threshold, though the truth may lie between the two.
- The last release calls a mean of infinite sums the largest float64. It does so beside new nodes too.

## Speed

Each is the best of eight or more short runs on a busy machine.

| commit | measured | before | after |
|---|---|---|---|
| "Read packed sums and counts with less work" | unpacking 24 cells of a summary | 1,681 ns | 1,458 ns |
| "Add to a cell's sums in place" | merging a cell, half of them incomplete, with the count of its memory | 30 ns | 15 ns |
| "Add a few means as integers" | up to 2, 6, 16, 32 and 64 means | 22, 52, 47, 54, 63 ns | 8, 16, 25, 49, 113 ns, so only up to 24 |

`BenchmarkQuestions` on integers, as the median of seven runs in processor ms. Single runs differ by a fifth, so the changes cannot be told apart here.

| question | the last release | before | after |
|---|---|---|---|
| `week/by-label` | 6.4 | 11.1 | 9.1 |
| `week/offset` | 7.5 | 11.3 | 10.4 |
| `week/summary` | 1.3 | 2.4 | 2.2 |
| `site/83s` | 2.6 | 4.3 | 4.2 |

So these four still take 1.4 to 1.7 times as long. A fifth of `week/summary` was unpacking, which a fixed width for means would end. In `site/83s` no function has over 6%.
