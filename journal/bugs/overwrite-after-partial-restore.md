# A backup of a half-restored cluster replaced the only whole one

**Found by** a tester of the fixes to backup and restore, at 70716c4. It was so at f8b9c46 too.

**Showed as.** A restore was interrupted after its declarations. The nightly `backup --overwrite` then replaced the file of 60 readings with one of none.

**Cause.** An archive counted as continuing another from a restore's first declaration on.

**Fix.** While the cluster has unconfirmed time, `--overwrite` replaces only a backup of that very cluster, or one without machines.

**Left.** Whoever vouches for a restore that did not finish lifts this guard too.

**Test.** `TestABackupReplacesNoneWhoseRestoreIsNotVouchedFor`, which fails without the fix.
