# A fast clock between two restores has true readings retracted (open)

**Found by** a tester of restores at 15bab840. A regression of [this fix](older-backup-undoes-reset-in-planned-term.md): 3c7cd51 keeps the readings.

**Shows as.** A term begins just after a backup. Within ten minutes that is restored, the producer returns with a clock that is over 5 s fast, and a newer backup is restored. The term is retracted up to ten minutes after the older backup, with the newer one's readings.

**Cause.** Facts that lie ahead, in a hole of the newer backup, pass for those that a reset has dropped. The archive does not remember whether a backup or a producer brought them.

**Not tried.** No fix was built. Without that comparison a dropped reading counts in a complete answer, which is worse than a hole.
To tell the two apart, the inventory has to remember the reset, as for [the opposite case](oldest-first-keeps-dropped-reading.md).

**Test.** `e2e/known/scripts/operator/fast-clock-between-restores-retracts-readings.py` is expected to fail.
