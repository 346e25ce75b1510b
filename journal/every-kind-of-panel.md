# Every kind of panel

The panels that were tuned on were 1.7 times as fast as VictoriaMetrics, and those held out 1.1 times. [The earlier work](columns-of-floats.md#what-stands-in-the-way) had blamed the fixed cost of a question.
That is half of it. The other half was a dozen kinds of expression that left the quick ways.

## Method

`lacuna bench peers --exporters --broad` asks 85 more panels and 22 rules, written from the operators and functions that dashboards and alerts use. Most have one series for each machine.
At the start they were 0.77 times as fast as the peer. They were used for tuning, so they are no measure of what is general. The held-out panels were neither run nor read.

Profiles gave each panel the same time, since the aim is a geometric mean. After each batch of changes, the old and the new build were asked in turn, and their answers compared byte for byte.
All ran on four cores of a host whose load was 30 to 290. One panel's time differs by up to a half between askings, so **changes of under a tenth could not be measured apart**. For those, the table has their share of a profile before.

## Each change

Processor ms for a day of 120 machines, in one run of each build.

| what left the quick way | change | panel | before | after |
|---|---|---|---|---|
| a function of a subquery of rates took each window by itself, since rates are rounded | a quantile keeps three sorted lists; a slope and a prediction have a closed form; a deviation is as in an aggregation | `quantile_over_time` | 475 | 93 |
| | | `stddev_over_time` | 424 | 47 |
| | | `deriv` | 167 | 30 |
| | | `predict_linear` | 236 | 41 |
| a subquery spread out its points, and counted unseen series in each window | columns throughout | `max_over_time` of a rate | 87 | 43 |
| a mean of a window with a hole made a point of each sample and slot | one exact total, and each hole at once | `avg_over_time(up[1h])` | 91 | 14 |
| a counter that adds up floats, as a histogram's `_sum` does, has no digits | its windows go through the operators on columns | a mean latency | 148 | 77 |
| `^` and `%` had no way for columns | one for whole exponents and whole numbers | a root mean square | 98 | 18 |
| `timestamp` was joined on the asked node | its window travels in the part | the age of a scrape | 57 | 13 |
| a sum by machine travelled as tallies, and a top-k spread out its series | such a sum is a part; ranks are written back to columns | a top-k of sums | 63 | 25 |
| a tally travelled step by step, with divisions to shorten it | tallies travel as columns | a top-k of users | 45 | 28 |
| a result had 48 bytes a point, and an upper bound was spelled again | columns up to the text, also for unseen series; equal runs are copied | a bare gauge | 17 | 9 |

| change | share before |
|---|---|
| Plain levels are found in one pass, which writes one index for each step. | 13% of a mean of a gauge |
| The times of a target are not compared one by one where their jitter cannot reorder them. | 4% of the same |
| Questions share a band's parsed directory through a weak pointer, so it needs no budget. | 3% of the same |
| A sum of rates takes one division for each term, and not three in a row. | 8% of such panels |
| The only series of a group is kept as it is, and never added up. | 15% of `sum by (instance)` of a gauge |
| A sliding range's voucher travels behind its new steps. | one of two round trips |

## How many series a target has

The inventory does not know, and the scheduler took 16. A day of one gauge therefore passed for 46 ms of work, and was cut into batches of three targets for three nodes. It is about 3 ms.
Each node now remembers the number for each selector, in 4,096 slots. That decides only who works, so it needs no check.

It also spares the round trip that counted the series before a large expression. There a wrong number could cause a refusal that a fresh node would not give, so after any refusal for size the series are counted and the expression is asked again.

## Beside the peer

Times as fast, as geometric means of waits at the plain address, and after the semicolon at `/observed`. The start had one run. The four later runs of each set had loads of 30 to 130, and the earlier ones lack the change for floats without digits.

| | the start | the worst of four runs | the best | the aim |
|---|---|---|---|---|
| the first set, a site and all sites | 1.36; 1.65 | 1.63; 1.94 | 1.72; 2.10 | 2 |
| the same, sliding | 1.79; 1.97 | 1.72; 2.00 | 1.97; 2.37 | 1.5 |
| its rules | 1.03; 1.02 | 1.12; 1.19 | 1.17; 1.31 | 2 |
| the broad set, a site and all sites | 0.77; 0.95 | 0.99; 1.26 | 1.09; 1.40 | 2 |
| of those, an hour of a site | 0.56; 0.69 | 0.58; 0.85 | 0.70; 1.06 | |
| of those, a day of all sites | 0.96; 1.26 | 1.33; 1.77 | 1.53; 1.95 | |
| the same set, sliding | 1.10; 1.23 | 1.23; 1.40 | 1.34; 1.59 | 1.5 |
| its rules | 0.84; 0.91 | 0.90; 0.90 | 1.07; 1.00 | 2 |

**The aim of 2 is missed, and so is 0.5 for the worst panel,** which is 0.09 to 0.35 in these runs. The same start gave 1.64 on the first set in another run that day, on a disk and a busier host. So that set's gain is certain only in processor time, where it is about a fifth.

From 300 to 1,200 machines, an hour of all sites took 3.4 times the processor time on the first set and 3.8 times on the broad one. Fifteen of 117 panels were over 5 in that run. Fourteen of them were asked again, and gave 1.7 to 5.1.

## What stands in the way

- **An hour of a site.** The peer answers one gauge of 20 machines in 0.55 ms, which is what a question about one series costs here. Making points is a fifth of such a panel, and no other part of it is over a twentieth.
- **Doubts.** One machine of that site is dead, so every step of an aggregation has bounds. They cost a quarter more than `/observed` does, and twice the text. The peer has no such work.
- **Rules.** A target costs about 7 µs, spread over its reader, times, holes, labels and four windows of bytes. Nothing in that is over a tenth.
- **A loaded host runs a question on one core.** Samples of each core at 20 kHz showed 3 ms of one question's batches on one core, while three had only idle-class work. Probably the kernel had left the woken threads on their waker's core.

**There is still a second way for windows with doubts, and the asked node can still evaluate all operators.** The first is the only code that knows of holes, and an upgrade needs the second. Nothing was deleted.

## Wrong guesses

- I expected one or two hot spots behind the gap between the sets. After the kinds above, no function has over 2% of a profile, apart from copying and the kernel.
- The first figures showed an hour of all sites slower after each change. That group was merely asked first, while the restarted nodes' heaps were still growing.
- At `/observed` the deviation of a subquery stayed at 0.09 after the plain address was mended. There losses are dropped, so its rates are plain floats without digits, and those had no quick way either.

## Checks

- The comparisons with Prometheus's engine pass with `LACUNA_EXPRESSIONS=3000` and `-untidy-seeds 20`. The broad set's 15 million figures agree with the engine, for 60 machines and ten hours.
- `shortways_test.go` and `column_test.go` hold each new short way against the plain one. Ten safeguards were taken out in turn, and a test failed for each.
- Answers kept their bytes, but for the last digits of `stddev_`, `stdvar_over_time` and `predict_linear` of rounded points or of floats without digits.
- 149 expressions were compared with 448d370c on the same data with holes, before the change for floats without digits. Of 937,000 points, 185 were narrower and 137 wider, by at most 4 × 10⁻¹⁵ of themselves.
  Those 137 are all of a `min` or `max` of those three functions, whose bound there is probably one machine's complete value with its new last digit.

## The held-out panels

They were asked only at the end, four times, by somebody who had not tuned. At the plain address, panels went from 1.13–1.36 before this work to 1.19–1.23, and sliding ones from 1.07–1.21 to 1.48–1.66.
Rules stayed level with the peer, and one machine's day fell from 1.1–1.9 to 0.7–0.9. The two sets of runs had different hosts and loads, and the peer's files may have been merged differently, so only the sliding gain is larger than what those may explain.
The look-ups were timed while [lists of series could be too short](bugs/list-of-series-omits-sites.md).
**So the broad set did not close the gap between tuned and held-out panels.** [The manual](../docs/performance.md#dashboards-beside-victoriametrics) has every run.
