# A complete sum of large terms had no value in PromQL

**Found by** a tester of the fixes to questions. It came with the fix for sums that cancel.

**Showed as.** 2e12 + (1e9 − 2e12) had bounds, no value, and a warning of missing readings. f8b9c46 gave 1e9.

**Cause.** A large negative term widens a sum's bounds by 2^-40 of itself, about 8,000 times one addition's rounding, and expressions took any width for doubt.

**Fix.** A complete cell is in doubt only if its bounds are over 1e-5 of its value apart. That is about 1e-9 of it in real rounding.

**Test.** `TestACompleteSumOfLargeTermsHasAValue` failed before.
