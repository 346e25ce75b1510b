# A night after `--trust-disk` replaced a fuller one

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** Two disks were lost, and the nightly backup and prune ran before the restore. The nights that were left had 10 of 60 readings.

**Cause.** Any later night of the same archive could replace an earlier one.

**Fix.** A night stays until a later one has all of it. See [Deleting only on proof](../deleting-on-proof.md).

**Tests.** `TestABackupStaysUntilALaterOneHasAllOfIt` and `TestWhateverHappensTheNightsKeepEveryReading`.
