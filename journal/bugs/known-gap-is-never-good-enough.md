# A row within a known gap was never good enough

**Found by** a test of the fixes to answers, at ab7575e5.

**Showed as** a wait that ran out for a mean of 20 to 21. It came with [the fix for rows without a value](possible-cell-is-good-enough.md).

**Cause.** No stored reading was taken to mean that there may be none.

**Fix.** For such cells a second question counts the readings that certainly exist.

**Test.** `TestACellWhoseReadingsAreKnownToExistCanBeGoodEnough`, which fails without the fix.
