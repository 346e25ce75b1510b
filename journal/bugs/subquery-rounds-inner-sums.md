# Expressions took rounded sums for exact

Scripts: `subquery-rounds-inner-sums`. Still open: `round-total-passes-for-exact`.
**Found by** a tester of [the recount](moderate-terms-cancel.md). The version at f8b9c46 has it too.

**How it showed.** One machine reports 1e17 and then -1e17, and another 1 both times. `sum_over_time(sum(x)[2m:1m])` was 0 with equal bounds, for a true 2.
The tester also saw it with values under 1,000: 2.99999906e-7 for 3e-7. My test showed the same for `sum(a) - sum(b)`, nested aggregations, `idelta` and `deriv`.

**Cause.** Each inner total is a float64, right to its last digits. The operators above took it for exact. When totals cancel, what each lost is all that should be left.

**Fix.** A point carries what each of its bounds may have lost, in four bytes that were padding (`query/expr/bounds/rounding.go`).

- A sum or mean may have lost 2^-42 of itself, as in native questions. `+` and `-` add just what they round away. Every other operator passes the loss on.
- Operators still work on the figures as they are. So values, filters and alerts are those of Prometheus.
- An answer's bounds move outwards, by 16 times the loss, where that is over 1e-9 of them. The value stays.
- At first a point lost its value where terms from 2^53 up had cancelled. That [fired alerts](unchanged-large-total-fires-alert.md), so the script's point has the value 0, within bounds that contain 2.

**Ways that I weighed and did not build.** Widening each sum at once takes the value from every `sum(a) - sum(b)` that is 0, and makes `== 0` only possible.
Asking the replicas for exact sums whenever two totals are nearly equal reads every reading for a plain panel, at twenty to fifty times the cost
([measured earlier](sum-differs-between-askings.md)), and every operator would need arithmetic in two floats.

**Tests.** `TestBoundsHoldWhatIsLeftOfSumsThatCancel` compares 16 shapes with fractions, and failed before.
`TestOrdinaryDifferencesOfSumsKeepTheirValues` guards the neighbours. `TestSumsOfTermsThatCancel` compares a point's outer bounds, since the point has a new field.

I then compared 22 expressions on three kinds of data with the program before, and no point lost its value. But my first version let the loss of an upper bound of 10^13
lower a deviation's or a quantile's lower bound by 37. `TestEachBoundCarriesItsOwnLoss` failed on that.

**Cost.** A complete difference of nearly equal totals has bounds that differ a little, beside its value: about ±40 for each total of 10^13. An operator
over sums is worked out twice for each point, and a subquery's window is read once more. In that comparison, on a busy machine, those expressions took up to about twice as long.

**What is left.** A total under 2^23 that comes to a multiple of 1/1024 counts as exact, or else 5 − 5 would have bounds that differ. It may yet have lost
about 1e-9, as 1,000 + 1e-14 has. The figure cannot tell, and only the readings could.

**Tried, and dropped.** Counting no total as exact. `round-total-passes-for-exact` passed, with ±7·10⁻⁹. But every difference of equal whole totals then had the faults that
[only large ones have today](last-reading-widens-filtered-difference.md). For D = (2 + 3) − (1 + 4), the lower bound of `D >= 0` fell from 0 to −3.6·10⁻¹¹ with the last reading, `sgn(D)` was −1 to 1, and `floor(D)` −1 to 0.
`TestOrdinaryDifferencesOfSumsKeepTheirValues` and `TestALossThatReachesZeroIsNotRoundedInwards` failed. Bounds that move outwards for counts of jobs are worse than a miss of 10⁻⁹, so I took it out.
