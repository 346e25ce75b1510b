# A target's first slot depended on the range that was asked for

**Found by** the test of sliding ranges, which compares a range that is put together from stretches with the same range evaluated whole.

**Showed as** two complete answers that disagreed. At the instant at which a void ended, a long range had a target's series, and a range that began there had none.

**Cause.** A scrape counts from its own time, except in the first slot of a source that takes over from another. A replica told that by looking at the source before it in the chain,
and a chain had only the sources that the range touches. It also took any earlier part of the same target for one that is taken over from, however long the void between them.

**Fix** (`query/points`: `levels.go`, `team.go`). A source takes over only from one that lasts until its start. A level of targets selects its sources from one period before its range, so that source is always at hand.

**Test.** `TestTheFirstSlotAfterAVoidStandsTheSameWayInAnyRange`.
