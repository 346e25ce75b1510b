# Allowing for rounding fired alerts, and widened bounds too far

Scripts: `unchanged-large-total-fires-alert`, `last-reading-widens-sgn-and-floor`. **Found by** a tester of [the fix for rounded sums](subquery-rounds-inner-sums.md). No release had these faults.

**How it showed.** 1,000 machines had an unchanged 12 TB of disk. `sum(disk) - sum(disk offset 10m)` had no value, and with `< 0` it gave a possible series, so a rule fired.
And `sgn` of a difference of equal totals went from [-1, 1] to [-16, 16] when the last reading came.

**Causes.** From 2^53 up, I made a point that had cancelled a range, which filters then judged by both ends. I had thought such totals rare, but a fleet's disks reach that.
And the margin of 16 was applied last, so also to a function's jump, and after a cut at 0.

**Fix.** The rule for 2^53 is gone, with its warning: a point always keeps the value that Prometheus gives. The margin is applied where a loss arises.
A bound that is cut, by a filter or at 0, does not keep its former loss.

**Test.** `TestOrdinaryDifferencesOfSumsKeepTheirValues` has such disks and functions, and failed before. `TestBoundsHoldWhatIsLeftOfSumsThatCancel` had demanded that
such a point be right or have no value. It demands a value within the bounds.

**Cost.** The value of sums that cancel can be far from the truth, as in Prometheus: 0 for 2, with terms of 1e17. Only the bounds show that.
