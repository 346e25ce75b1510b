# A backup that is restored again undoes a reset of a planned term (open)

**Found by** reading, beside the fix of [older-backup-undoes-reset-in-planned-term](older-backup-undoes-reset-in-planned-term.md).

**Shows as.** A backup has a reading that was stamped ahead, into a term that had not begun. It is restored, the machine is reset in the new cluster before that term begins, and the same backup is restored again. The reading is back, in a complete answer.
By reading, an older backup does the same with `--merge` into its own cluster, or beside a newer one in which that term's beginning had expired.

**Cause.** A reset empties such a term and leaves no trace in the listing. So the cluster looks just as after an interrupted restore, which the second run must finish.

**Tried.** Nothing was built for this case. Leaving the term's facts out, as is done where a later state is known, would lose true readings after an interrupted restore.
A fix needs the inventory to remember the reset, which changes its format.

**Test.** `e2e/known/scripts/operator/backup-again-undoes-reset-of-planned-term.py` is expected to fail.
