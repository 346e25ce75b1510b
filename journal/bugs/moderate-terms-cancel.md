# Bounds that were called exact missed a sum whose terms cancel

Scripts: `moderate-terms-cancel`, `expression-sum-cancels`. **Found by** a tester of [the first fix](sum-overflows-or-cancels.md) for such sums.

**How it showed.** A complete total of 1e12, 0.00001 and -1e12 was 0, with equal bounds. A sum that an expression took itself made 0 of 1e17, 1 and -1e17.

**Cause.** Only terms below -2^40 widened any bound, and expressions added in a plain loop.

**What would not do.** Lowering that threshold to 0 makes 5 − 5 a range, and takes its value away in PromQL. The fast sums cannot tell
1e12 + 0 from 1e12 + 0.00001, so no rule on their results keeps whole numbers exact and is also true. I did not build that.

**Fix.** Two passes, of which the second is rare.

1. Every source that has had a negative value gives its cells some slack, however they were summed: from totals, summaries, tiles or
   readings. Mostly its least value ever shows that this cannot matter. Otherwise the store folds its least value in each bucket.
   Slack that matters widens the bounds.
2. If a complete cell then has bounds that differ, the asked node has the replicas add up that cell's readings without rounding
   (`query/recount`, `model.Sum`). Means stay fractions until the end. A complete cell never changes, so both passes see the same readings.

Expressions use `model.Sum` for `sum`, `avg` and their `_over_time` forms when the terms have both signs. `a + b - c` stays three
operations on float64, as in Prometheus. Both passes need the second set of features; until then a sum is as in the earlier version.

I also found, by reading, that a cell filled from a summary kept the slack of whatever question had used its memory before.

**Tests.** `TestCompleteCellsAreExactWhereTermsCancel` compares all reductions with fractions, over terms, holds, windows, summaries and five
nodes. Three of its four seeds failed before, and 60 pass. `TestBoundsOfAnIncompleteSumAllowForTermsThatCancel` and `TestSumsOfTermsThatCancel` failed before too.

**Cost.** A metric without negative values pays one comparison for each source. For others, this is processor time from `BenchmarkQuestions`
with 1,000 machines and random values in tenths, ten askings each on a busy machine, so a factor of two is noise:

| question | before | from -10 to 30 | from -10 to 10 |
|---|---|---|---|
| `level/week/offset` | 3.8 ms | 4.3 ms | 26 ms |
| `level/site/83s` | 1.3 to 1.9 ms | 1.3 ms | 26 ms |
| `level/week/max` | 3.5 ms | 5.4 ms | 7.7 ms |
| `level/site/83s-max` | 1.5 to 2.2 ms | 1.4 ms | 1.9 ms |

At first peaks always folded each bucket's least value, and took 19 to 28 ms in both columns. They do so only from -1,000 down.

The worst plain case is a metric that was once negative and is otherwise 0, since each of its cells is recounted. On three real nodes, a week of 60 such machines took up to
3.5 s for the earlier version's 0.1. With a run of zeros as one term, it takes 0.35 to 0.74 s at worst. Over 60 shapes of question, whole numbers gave the earlier version's
figures, also with one new node beside two old ones.

That grew with the group, and has [a fix of its own](recount-costs-too-much.md).

**What is left.** The recount has [a limit](recount-limit-leaves-bounds.md).
Slack is 2^-42 of the negative terms. That is a thousand additions that all round the worst way, and no proof for any number.
