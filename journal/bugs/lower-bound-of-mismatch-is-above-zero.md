# The allowance for rounding was rounded inwards

Script: `lower-bound-of-mismatch-is-above-zero`. **Found by** a tester of [the repair of that allowance](unchanged-large-total-fires-alert.md), which caused it.
f8b9c46 has no allowance, and misses by more.

**How it showed.** Two sites had equal totals of fractions near 10^13, so their difference D was truly 0. `abs(D) * 3600` had a lower bound of 0.03,
and `ceil(abs(D) / 1000)` the bounds [1, 1].

**Cause.** A loss is kept in six bits, rounded up. To keep `abs` from a negative bound, a loss that reached 0 was rounded down instead, so the bound stopped up to 3% of the figure short of 0.

**Fix.** Every loss is rounded up. One that would pass 0 only by that rounding gets a code of its own, which means the bound's exact size. That holds for upper bounds too, as of `clamp_max(D, 0)`.
The tester proposed to recognise the six bits when the answer is made. I did not try that: sums and products read the loss earlier, and would still get too little.

Two more of the kind came out:

- An exact loss has no slack, so adding a far smaller one to it could vanish in float64, as in `clamp_min(D, 0) - 5` with a huge D. Those additions round up. I found this by reading.
- A loss is left out where it is under 10^-9 of the bounds' width, after dividing it by the margin. But one that was cut at 0 has no margin in it. The tester's comparison with fractions
  still showed [1, 1] for incomplete totals near 10^9. A loss that reaches 0 is always kept.

**Tests.** `TestALossThatReachesZeroIsNotRoundedInwards`, `TestALargeLossDoesNotSwallowASmallOne` and `TestALossOfAllOfABoundMattersBesideAnyOther` each failed before their part of the fix.
The comparison with fractions has no miss in 10,746 points. The tester also saw that no test noticed if a filter kept the loss of a bound that it had cut.
`TestABoundThatAFilterCutsHasTheLossOfTheThreshold` fails without either of those two lines.

**Cost.** Some bounds are up to 3% of their figure wider. Adding points that have lost something takes a few more operations, which I did not measure.
