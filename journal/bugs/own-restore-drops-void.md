# A restore into its own cluster dropped a void

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** After old disks and one new reading, the restore exited 0, and a sum of 20 was a complete 620.

**Cause.** The archive was taken for a later state of the backup. If it refused a machine's terms, all of that declaration was dropped.

**Fix.** The restore looks for clashes in its own archive as in any other, and places the terms one by one. At its end it compares the two listings, and fails if anything is left over. The reading in the way is stored under the old term, so `--one-machine` is needed, and the lost term gets another name.

**Tests.** `TestARestoreIntoItsOwnArchiveDropsNoTermAndNoVoid`.
