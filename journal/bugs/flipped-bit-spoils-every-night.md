# One flipped bit made every night impossible to restore

**Showed as.** Three more nights and prunes exited 0. The restore then gave 0 of 26,280 readings.

**Cause.** Nights share objects and checked only their sizes, and a restore took a night whole or not at all.

**Fix.** [Exact holes, twins of indexes, and reading again](../damaged-nights.md).

**Tests.** `TestLostObjectsLeaveExactHoles`, `TestARestoreTakesEverySoundObject` and `TestNightsMendFlippedBitsInRandomObjects`.
