# A rounded result passed for exact

**Found by** a review of the rounding of rulings, before 0db567d4.

**Showed as** `sqrt(8100000180000002) == 90000001` and `exp(-1000) == 0` being certain. The allowances of powers, deviations and slopes were estimates, and a strict filter's bound could lie beyond the truth.

**Cause.** A round result of round operands was taken to have lost nothing. The allowances did not grow with an exponent, or with uneven times.

**Fix.**

| what | now |
|---|---|
| a root, power or logarithm | is exact only if rational arithmetic gives the operand back |
| any other result of those, or of trigonometry | is bounded by the results of operands that are four last digits further out. That grows with the exponent, as the error does |
| a deviation | takes its mean and its squares from exact sums, so its error does not grow with the count. A round one is checked in rationals |
| a slope | has the worst case of its four sums |
| a strict filter | carries its threshold as its widest bound |

It still trusts Go's `math` to be right to a few last digits of its operands and results. Rates that share a division lose less than others, so a sum that equals its threshold to 33 places could be certain in one range and possible in another. Both are true, and nobody has made it happen.

**Tests.** `TestARoundResultIsExactOnlyByProof`, `TestTheWidestBoundsContainTheRationalResult` and `TestAStrictFilterAllowsForWhatLiesJustBeyondItsThreshold`, which fail without the fix.
