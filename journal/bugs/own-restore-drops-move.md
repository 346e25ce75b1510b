# A restore into its own cluster dropped a move

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** After old disks and one new reading, a site's 7 jobs were a complete 2.

**Cause.** That of [the dropped void](own-restore-drops-void.md). The readings went to the old term.

**Fix.** The same. It also showed that both parts of a split machine went to the first name when their own archive was restored. Each now goes to its own.

**Tests.** `TestARestoreIntoItsOwnArchiveDropsNoTermAndNoVoid`.
