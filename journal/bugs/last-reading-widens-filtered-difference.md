# The allowance for rounding reaches past a threshold (open)

Scripts: `last-reading-widens-filtered-difference`, `certain-rule-shows-value-that-fails`. **Found by** a tester of [the repair of that allowance](unchanged-large-total-fires-alert.md).
f8b9c46 passes both scripts, since it has no allowance. Its bounds can miss the truth instead, which is worse, so the allowance stays.

**How it shows.** D is a difference of 20 between totals of 5·10^12, which has an allowance of 37. When the last reading comes, the lower bound of `D > 10` falls from 10 to -17,
and that of `clamp_min(D, 10.3)` from 10.3 to 10.25. A rule that asks for `D > 10` by lower bounds fires rightly, with the value -17. All these bounds contain the truth.
With totals of 10^17 the bounds of D itself moved outwards by a few parts in 100,000 of their width.

**Cause.** A filter judges the rounded figure, as Prometheus does, and cuts neither a known point nor one that it judges by a bound. The allowance is added afterwards.
And the allowance is a distance of six bits, rounded up, so it cannot end exactly at a threshold other than 0.

**Tried.**

- Limiting the allowance to the distance from the threshold, in both kinds of filter. Both scripts still failed: the bound came to 10 itself, which fails `> 10`, and another fell to 0.498 for `> 0.5`.
  In the tester's rules, 799 values failed their own test, in place of 1,138. Rounding that distance down is [the fault that was just mended](lower-bound-of-mismatch-is-above-zero.md).
- Judging "certainly" by the bounds with their allowance. The rule then did not fire at all, though the totals are whole numbers and the difference is truly 20. A lost alert is worse than an odd value.
- Giving each point two more float64s, so that its allowance can end exactly at a threshold, in both kinds of filter and in every function. Both scripts passed. But bounds then missed the truth:
  with totals of 10^17 + 9 and 10^17, `D > 10` was certain, with a lower bound over 10, for a true 9. Today's bounds contain 9. `BenchmarkFilterAndSum` also went from 30 ns a point to about 200, on a busy machine.

**Why no cut can be right.** 10^17 + 9 and 10^17 + 20 both round to 10^17 + 16, so the filter gets the same operands for a D that fails and for one that passes. If it fires, a true lower bound
is at most 9, and fails the test. If it only possibly fires, the certain alert is lost, as in the second attempt. Only exact totals tell the two apart, and those
[need every reading](sum-differs-between-askings.md), for each panel whose totals cancel. That was not built. The clamp's move, of at most 3% of the allowance, has no such cause: the third attempt mends it, at the cost above.
