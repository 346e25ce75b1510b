# A restore took a planned start for a reset, and left the history out

**Found by** a tester of restores around resets. No release had it.

**Showed as.** A machine was to start in five minutes, and had imported history. After a backup the cluster was lost, and the producer declared
the machine in the new one before that start. The restore exited with 1, and brought back none of 60 readings.

**Cause.** The fix for [older-backup-undoes-reset-of-start](older-backup-undoes-reset-of-start.md) takes such a namesake for the machine after a reset, and
declared nothing of it. A producer declares no history, so the readings lay before the start.

**Fix** (`mayLackPast` in `backup/reset.go`). If only a producer has declared the namesake, and the backup's machine has a past, that is declared like any
other. It gets no identity, since that holds the former start, and a later backup would then pass for another machine.

**Not chosen.** To infer no reset for a machine with history would, by reading, bring a false reading back after a real one.

**Test.** `TestAStartThatLayAheadCostsNoHistory`, with and without a real reset, failed before.

**Cost.** The two cases still look alike, so facts of such a machine that were stamped later than the backup's beginning stay out.
