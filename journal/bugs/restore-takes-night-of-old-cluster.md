# After a move, a restore took the old cluster's night

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** The old cluster's nightly backup still ran, and came last. The restore gave 60 of 120 readings.

**Cause.** The last night was taken for the fullest.

**Fix.** The new cluster's night is restored first, and the old one's after it. The old cluster may go on backing up, since the other may only have been a rehearsal.

**Tests.** `TestARestoreAddsTheNightsThatTheLastOneLacks`.
