# An older backup brought back a reading that a reset had dropped from a planned term

**Found by** a tester of resets and backups at 3c7cd51. The second release has it too.

**Showed as.** A reading was stamped ahead into a term that was about to begin, backed up, and dropped by a reset. Restored after a newer backup, or into its own cluster, it counted in a complete answer, and the true readings got 422.

**Cause.** A reset empties a term without a past and leaves its `since`, so no listing shows it. The restore knew a reset only by an earlier end.

**Fix.** The facts of a term that began after the backup are left out if the archive has that term from a later state, which has all of them that stand (`backup/planned.go`).
They are still restored if that state had expired the term's beginning, or with `--merge` into the own cluster, which says that it may have gone back.
With the older backup first, the reading is there already. So the newer compares the term's first minutes with what the archive has, and retracts them if the two contradict each other.
[One case](backup-again-undoes-reset-of-planned-term.md) is open, and [another](oldest-first-keeps-dropped-reading.md).

**Test.** `TestAnOlderBackupUndoesNoResetInAPlannedTerm` and `TestANewerBackupRetractsWhatAResetHasDroppedFromAPlannedTerm` failed before.
`TestAPlannedTermKeepsItsReadingsIfNothingLaterIsKnown` and `TestANewerBackupRetractsNothingOfAPlannedTermWithoutAReset` guard the other side.

**Cost.** If the newer backup's readings were restored only in part, the older one no longer fills that term's first minutes. They stay a hole until the newer is restored again.
The first form of the comparison [retracted true readings](oldest-first-retracts-live-readings.md).

**Not chosen.** A number that the reset skips would show it, but producers and `machines apply` count on consecutive ones.
