# An older night clashed with a target that had taken over

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** Two nights were given to one restore, and the older was refused.

**Cause.** The merge ended the old stream at the next kept term, rounded up to its period, and so overlapped the target.

**Fix.** It is rounded down, and the rest of that slot is a tail of the later source.

**Tests.** `TestAnOlderBackupFitsBeforeATargetThatHasTakenOver`.
