# An outlier stopped a restore that ran over midnight

**Found by** a tester of restores at 46e8341a, beside [this fix](restore-over-midnight-drops-kept-days.md).

**Showed as.** A day expired during a restore, and with it a term that had a reading beyond its limit. The exit status was 1, and kept days were missing until a second run.

**Cause.** The restore declared the broken limit for a term that the archive no longer had, and took the refusal for fatal.

**Fix.** A refused declaration of limits is halved, and an entry is left out if the archive lists only later terms of its machine (`backup/restore.go`).

**Test.** `TestAnOutlierOfATermThatExpiresDuringARestoreDoesNotStopIt` failed before.
