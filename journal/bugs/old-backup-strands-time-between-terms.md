# An older backup made readings wait between later terms

Also `older-backup-reopens-time-between-terms`.

**Found by** a tester's random histories and restores, as a given-up span that had moved from one term to the next.

**Showed as.** After an older backup was restored behind a newer one, or into its own cluster, the time between two terms was a tail of the
later one. That cut the earlier term's hold short, so a level at its site went from exactly 27 to exactly 0.

**Cause.** The span only followed the seam. In the older backup, readings waited before the machine's start, and they had been admitted since.
That time then lay after the archive's origin, and was taken as a producer means it: readings wait from then on, before every term.

**Fix.** A restore reads `waiting` against the backup's own origin, and applies it to the one term that lists it (`inventory/merge.go`).

**Test.** `TestReadingsThatWaitedInAnOlderBackupWaitInNoOtherTime` failed before. Three seeds of the tester's histories, in which four
machines had differed, then showed no difference in any order of restores.
