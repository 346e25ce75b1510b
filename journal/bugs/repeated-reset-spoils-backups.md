# A repeated reset cut a term again

**Found by** a tester of the fixes to writes, at 70716c4. No release has the bug.

**How it showed.** A machine was reset twice within one slot of its slowest stream. The second reset added a term with the same
`since` as the last. Answers stayed right, but a restore refused the machine, and brought back none of its readings.

**Cause.** A cut term's streams end at the next slot boundary, which may still be ahead. The second reset read such a source without
hiding what lies beyond its end, so the facts that the first had dropped counted as ahead again.

**Fix.** The request for extents names each source's end, and the replica reads up to there, as every other reader does. Besides, `cut` leaves a
term alone that ends by the new `since` anyway.

**Test.** `TestARepeatedResetChangesNothingWhileTheLastSlotOfTheCutTermRuns` (e2e). Without the fix, three resets left four terms.
The earlier test of two resets has a period of one second, and passed.

**Cost.** One number for each source in a request that only a reset sends.
