# An import left out a host whose name looked like a total

**Found by** an outside test of [the fix for rows of totals](import-guesses.md), which had caused it.

**Showed as.** No row of `AVG-SERVER` was stored, and the import succeeded.

**Cause.** Names were split at dashes, and only those in lower case could be hosts.

**Fix.** Such a name stops the import, unless it ends in `total`. The tester also showed that the lists of words miss `GrandTotal`, and a time that is headed `start_time`. That is open: the first lists caused this bug, so I did not lengthen them without a tester.

**Test.** `TestATotalDoesNotBecomeAMachine`, which failed without it, and `TestOpenSomeTotalsAndSpacedValuesPassForReadings`.
