# 0.9999996 was shown as 1

**Found by** an outside test of the page at 0db567d4.

**Showed as** "1, complete" on the page and in the command's table.

**Cause.** Both round to six digits, and dropped the zeros at the end.

**Fix.** A figure that only rounds to a whole number keeps them.

**Tests.** `TestARoundedFigureDoesNotPassForAWholeNumber` and `TestNeitherAPartialTotalNorARoundedOnePassesForExact`. Both fail with the fixes taken out.
