# `missing` of a PromQL aggregation grows as a target's scrapes arrive

**Found by** an outside test of the core at a3e1e79a. 0db567d4 has it too.

**Showed as** a `missing` of 5, 16, 12, 8, 3 and 0 for `sum(rate(jobs[5m]))`, as five scrapes of three series came. The bounds hold.

**Cause.** Each series has its target's absent scrapes as its `missing`, and an aggregation adds those up. So each series that becomes known counts them again.

**Not fixed.** Three designs were traced through the code, and none was built.

| design | why not |
|---|---|
| Count only the unseen series' `missing` | It is absent where one scrape cannot give a rate, or a filter has dropped it. An incomplete point would then have 0 |
| Multiply the unseen series' count by the series that it stands for | That is infinite without a `max_series` |
| Take the greatest count of each target, and add those | This is the right figure. But a point does not say which target it came from, and its labels do not after an inner aggregation or a `label_replace`. Going by labels would sometimes count too few |

The third needs each series to carry its targets through the replicas' rows and tallies, aggregations, `topk`, `histogram_quantile` and joins. `answersLeft` must be checked then, since it relies on each later answer having less missing.

**Test.** `TestOpenEachSeriesCountsItsTargetsMissingScrapesAgain` is expected to fail.
