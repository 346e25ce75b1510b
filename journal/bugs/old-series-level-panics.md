# Levels of sealed series failed on every replica

**Found by** an outside test of storage at 0db567d4.

**Showed as** 503 for a level over days more than about 100 days old, with "asked for holes that were not loaded" in the logs.

**Cause.** `chainsHold` asked for the holes along whole stored chains, which reach beyond the reader's span.

**Fix.** It asks only within that span. A hole outside it changes no slot of the answer. All other callers take their windows from the question, by a look at each call.

**Test.** `TestLevelsOfSealedSeriesAreThoseOfRecentOnes`. It fails at 0db567d4.
