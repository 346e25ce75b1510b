# `@ end()` meant the last step

**Found by** an outside test of expressions and alerts at f8b9c46.

**Showed as.** `sum(jobs @ end())` gave the value at the last step, where the step does not divide the range.

**Cause.** The request kept only its instants.

**Fix.** It keeps the end too.

**Test.** `TestEndIsWhereTheRangeWasAskedToEnd`. It fails at f8b9c46.
