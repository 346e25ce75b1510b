# A subquery's bounds missed the truth where two series had equal labels

**Found by** a random outside test of expressions, as a lead. a3e1e79a has it too.

**Showed as.** A certain 0 to 6, and then an exact 12, for `min` over a `count_over_time` of a subquery.

**Cause.** A hole cannot hide a series at an instant where that is certain. This was noted by labels. But under an aggregation, two targets or two metrics can give series with the same ones, and the last overwrote the others.

**Fix.** It holds only where all of them are certain. I first took the lead for harmless, since Prometheus refuses that expression; two targets give the same fault in one that we document.

**Test.** `TestAHoleMayHideASeriesWhoseEqualIsCertain`, which had an upper bound of 1 for 5 without it.

**Cost.** Not measured. Only series with equal labels take more than a look in a map.
