# A sampled subquery takes rounded sums for exact

**Found by** a tester of [the recount](moderate-terms-cancel.md). The version at f8b9c46 has it too. It is still open.

**How it shows.** One machine reports 1e17 and then -1e17, and another 1 both times. `sum_over_time(sum(x)[2m:1m])` is 0 with equal bounds, for a true 2.
The tester also saw it with values under 1,000: 2.99999906e-7 for 3e-7.

**Cause, by reading.** Each inner total is a float64, right to its last digit. `sample`, in `query/expr/subquery.go`, hands those points to the outer
sum as exact. When they cancel, what each lost is all that should have been left.

**No fix was tried,** for lack of time. Nothing shows that one is impossible: a point would have to carry what rounding took from it, or the outer sum allow for that.

**Test.** `e2e/known/scripts/engine/subquery-rounds-inner-sums.py`, which is expected to fail.
