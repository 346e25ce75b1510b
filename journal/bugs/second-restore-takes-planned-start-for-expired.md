# A second restore took a live machine for an expired one

**Found by** a tester of backup and restore, at d48dd04. ab25fb8 caused it.

**How it showed.** A machine's start lay ahead at the backup, its history reached beyond the new cluster's oldest day, and its producer had declared it again. A second run of the restore
gave status 1 and no readings. With a long hold it also retired the machine, so an hour of 8 was a complete 0.

**Cause.** Such a machine is restored without an identity. The next run found none, and ended it like one that the archive had let expire.

**Fix.** A machine that the archive has under another start is not absent, and gets no such end (`backup/declare.go`).

**Test.** `TestARepeatedRestoreDoesNotTakeAStartThatLayAheadForExpired` failed before. The script restores all 60 readings, after a broken first run and a whole one.
