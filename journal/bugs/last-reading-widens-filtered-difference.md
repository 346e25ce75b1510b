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

**Not tried.** A point could hold its outer bounds as two more float64s. That would end bounds exactly at a threshold, but makes every point half as large again, and changes every operator.
