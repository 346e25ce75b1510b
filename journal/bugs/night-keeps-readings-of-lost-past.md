# A night kept readings from before a rollback

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** All nodes were rolled back, and another machine was imported. Its restored sum was a complete 1440 for 48.

**Cause.** Its source got an id again, and had the same holes. A night compared only ids and holes.

**Fix.** After a break or a change of names, and with `--repair`, a night compares the values that it takes over with the archive. Every night does so for one object of each group. See [Deleting only on proof](../deleting-on-proof.md).

**Tests.** `TestANightAfterARollbackHasTheArchivesOwnValues` and `TestANightNoticesARollbackThatLeftNoBreak`.
