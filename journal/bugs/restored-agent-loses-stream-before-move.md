# A stream that was added before a move was not restored

**Found by** an outside test of restores at 0db567d4.

**Showed as.** A sum of 24 at the old site was a complete 3.

**Cause.** The spool gave back lost terms, but of the last listed term only ends and some targets.

**Fix.** `lostOf` compares each listed term with its remembered one, stream by stream and field by field.

**Test.** `a stream and a target from before a move`, in `TestARestoreGetsBackWhatCameAfterItsBackup`. It failed before.
