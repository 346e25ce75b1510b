# A night without a wider limit replaced the one with it

**Found by** an outside test of the first version of the proof.

**Showed as.** After old disks, a backup, a prune and a restore, bounds were 0 to 64 for 0 to 128.

**Cause.** The comparison of listings asked only whether a stream was there.

**Fix.** It also compares periods, holds, histories, limits and intervals, and for nights the last pause.

**Tests.** `TestABackupStaysUntilALaterOneHasAllOfIt` and `TestANightStaysForItsLastPause`.
