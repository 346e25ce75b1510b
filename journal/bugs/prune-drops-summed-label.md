# A prune removed the only night with a summed label

**Found by** a test of the fixes to backups, at fa1706c0. 0db567d4 has it too.

**Showed as** a complete 10 where the question should get 422, after old disks, `--trust-disk`, a night, a prune and a restore.

**Cause.** `listings.Lost` asked only whether the stream is still a sum.

**Fix.** It compares the labels.

**Test.** `TestWhatCountsAsLost`, which fails without the fix.
