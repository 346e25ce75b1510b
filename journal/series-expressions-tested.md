# Testing PromQL on series

The random test showed that bounds contain the truth. Two more properties now use the same expressions: **an answer lies within the one before** as late
scrapes arrive in any order, and **a step has the same bits alone as in a range**. They found nearly everything below, with 5,000 expressions each.

| fault | cause | mend |
|---|---|---|
| `sum(irate(x[5m]))` of streams was −0.5 and exact, where 0.5 is true | a tally took the change from a gist that does not tell of resets. The random test's steps were too short for that path | it looks at the two values |
| the last digit of a sum of rates depended on the range | one long float or NaN sent all of a series' windows through code that rounds each rate. Gists add up resets in floats | each window decides by its ends and its values before resets. A stream whose gist has rounded is swept |
| `deriv` and `predict_linear` widened, for streams too | their bounds were centred on the known samples' line, which moves | see below |
| `count` over a subquery's windows widened | a known series counted beside the unseen, in windows where only a hole could hide it | it has no point there |
| `count` or `sum` of a join widened | an unseen series was copied for each known partner | its open labels stay open, and it counts once |
| `a or b` was certain alone, and possible in a range | an unseen series at any step disabled the rule for equal labels | the rule goes by step |
| at the oldest day, a refusal advised a time that was refused | a target's level also reads the slot before | the advice allows for that |
| a site token got 403 or 422, by whether another site had a metric | only one path to the error checked the sites | every selector does |

The join's mend has a price. In a hole of `jobs`, `jobs / on (account) quota` now allows every account's quota for each. Keeping both would need the copies to share one count through all later operators.

## Bounds of a slope

A slope is at least s if Σ dt·(dv − s·dt) ≥ 0 over all pairs of samples. Pairs of known samples are exact, each doubt against all the known ones has a least value in
closed form, and pairs of doubts take their worst. A reading that arrives lowers none of these, so the root only moves inwards. Newton's method finds it.

| slots, and those missing | 20, the last | 20, one in the middle | 20, the last 10 | 20, the last 17 | 240, 20 in the middle |
|---|---|---|---|---|---|
| width, as a share of the old | 0.32 | 0.05 | 0.50 | 0.79 | 0.06 |

With one doubt the bound is tight. The test that rulings last then failed, because a reading met the bound and its own rounding passed it. Each doubt now leaves room for that.

## Cost

Milliseconds of processor time for six hours, in two alternating runs on eight shared cores.

| | before | after |
|---|---|---|
| the CPU panel of 24 machines | 159, 195 | 165, 189 |
| `sum(rate(x[1h]))`, 1,500 streams of whole numbers | 20, 27 | 18, 28 |
| the same for hundredths, with resets in every window | 28, 32 | 54, 69 |
| `sum(deriv(x[5m]))` into a tail | 76, 84 | 84, 87 |

In a flood of 342,000 series, each visited all the windows of its target's tail. `sum(rate(x[5m]))` was refused after 14 s, and is now answered in 1.7 s. While twelve of the slow ones ran for 50 s,
another user's small question kept its median of 3 ms, and took 43 ms at most. A list with a `limit` keeps only its first rows on each replica, and takes about a second for that flood.

## What held

- Sums neither dip nor double at a term's seam, or where a stream and a target take turns. Restore doubts refuse patterns of names too.
- 940 requests with a site token were made before and after another site got machines, targets and series. Eleven replies differed. The seven that were read differed in the inventory's version,
  in the error above, or in `missing` once a machine had a later term. None of those named anything of the other site.
- vmalert had seven rules at `/certain` and `/possible`, while an exporter died and then its agent froze. `up == 0` was certain for the first, and possible for the second.
- With 1,940 of 2,000 targets dead, joins, `topk`, `unless` and `absent` took under a second, or were refused as fast. Patterns over 8,000 metrics took up to 1.3 s.
- `histogram_quantile` bounds a bucket that is NaN by the metric's limits.

## What stays

- A subquery in which every instant counts goes by slots, so it can run a period ahead of a bare selector. Each is true to its own rule, and the manual now says so.
- Bounds leave out the histories in which a join is many to many. If late scrapes show that it is, while its other side is still only possible, they widen. One of the 5,000 expressions does that.
  Dropping the point would call a faulty expression's empty result exact. This has since been [mended](widest-bounds.md#joins).
- An aggregated `_over_time` lists the groups of the whole range, so `missing` in a join with it may depend on the range.
- Rates that share a division lose less than those that do not. So a sum that equals a threshold to 33 places may be ruled certain in one range, and possible in another. This is from reading the code.
- A misspelt label in a matcher that an absent label passes, as in `{acount!="x"}`, gets no warning.
