# A write token could not give back a resumed target

**Found by** an outside test of the seam for one stream, which had caused it.

**Showed as.** After a restore, the agent sent nothing until an administrator applied its lost terms.

**Cause.** Any token may declare again what was lost since a backup, but that left out a stream that returns.

**Fix.** It includes one that ended after the backup.

**Test.** `TestARestoreGetsBackWhatCameAfterItsBackup`, "a write token gives back the terms in which a target resumed".
