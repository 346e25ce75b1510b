# An `admit` before a restore left no room for the backup's terms

**Found by** an outside test of restores at f8b9c46 (`operator/admit-before-restore-spoils-past`).

**Showed as.** An agent in its second term declared itself in a new cluster. After `machines admit` and the restore, its first
term was 10 to 74, under another name.

**Cause.** With a write token, the spool said that readings wait from the machine's first start, and `admit` stretched the term
back to there.

**Fix.** It says so from its term's beginning. Older readings that it really holds are announced as any others.

**Test.** `TestALostMachinesReadingsWaitOnlyFromItsTerm` and `TestAnEpochFromAnEarlierTermIsNotAnnouncedAsWaiting`. They failed before.

**Cost and limits.** Until the restore, the new cluster knows nothing of the earlier terms, as with an administrator's token.

My first fix mended only the declaration. The script still failed, since a waiting reading announced the beginning of its epoch,
which lay in the first term. The script's set-up needs `restore --merge`, and must not give `--token` beside `--token-file`; I ran a
copy with those two changes.
