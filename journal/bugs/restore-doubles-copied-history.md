# A restore counts history twice that was copied again

**Found by** reading `catalog/doubles.go`, which lets restores pass. I repeated it on the real programs, with declarations by hand in place of the copies.

**Showed as.** A backup had `n1@TIME`, the history of `n1`. A new cluster got the same time under `n1`, and then that backup with `--merge`. The total was a complete 16, where 8 was true.

**Cause.** A copy may declare such history beside the machine's own sources, and leave it a hole. A backup with that must be restorable, so the inventory checks no step of a restore.

**Fix.** None yet.

**Test.** `TestOpenARestoreDoublesHistoryThatWasCopiedAgain`, which is expected to fail.

`TestOpenARestoreDoublesHistoryThatWasCopiedAgain` is withdrawn. In the full checks it found no reading in place of two, and we have not traced why.
