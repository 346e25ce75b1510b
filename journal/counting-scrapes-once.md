# Counting a target's absent scrapes once in PromQL

## The problem

`missing` of `sum(rate(jobs[5m]))` went 5, 16, 12, 8, 3, 0 as five scrapes came. Each series lacks all of its target's absent scrapes, and operators add counts up.

| option | verdict |
|---|---|
| Count only unseen series, but at least the greatest listed count | It only falls. But one absent scrape gives no unseen rate, so two targets that lack one each would count as 1 |
| Count each target once in the replicas' tallies | Mends `sum(rate(…))`, but not `sum(sum by (account) (…))`, joins or top-k |
| Carry each series' targets through every operator | The tightest. It changes the rows, the tallies and each operator |
| Give an incomplete point the count of all targets that match | Simple. But `sum by (site)` would show the federation's count for each incomplete site |
| **The same, by the labels that reach the result** | Chosen |

`expr/recount.go` works out which labels pass unchanged from each selector to the result. It asks for `count_over_time` of the unseen series alone, grouped by those, and for the streams apart.
A point gets the counts of the groups that it fits. The inventory decides which those are, so the count can only fall. The replicas needed no change: a matcher that fails every series leaves just the unseen rows.

**What it costs.** One more question for each selector, or two if it has streams and targets, and only if the result is incomplete and its count is seen. `/v1/eval` always shows it, and the Prometheus API only under `__lacuna__="missing"`.

**What is left.** A count includes sources that a filter has ruled out. Samples that are not finite count as 1 together. If the second question is over a limit, or reaches expired time, the operators' counts stay.
