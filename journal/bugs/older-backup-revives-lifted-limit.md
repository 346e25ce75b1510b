# One backup's declarations carried over into another's

Also `backups-with-skipped-term-do-not-merge`, `newer-backup-trusts-older-pauses` and `restore-admits-double`; and `restored-stream-carries-on` and
`backup-after-recovery-does-not-restore`, which a tester of the operator's tools found.

**Found by** an outside test of backup and restore, at f8b9c46.

**Showed as.** A lifted limit or an ended stream came back. A machine was refused with all its readings if a term between two backups had expired, or if its
start lay on no slot of its first term. A newer backup's hold made an older false pause a complete 0. A machine that waited as a possible double was admitted.

**Cause.** A restore used the declaration of a new term, which carries things over, rounds starts, and takes only the next number.

**Fix.** A declaration with `restore` is merged by rules of its own, in `inventory/merge.go`. Each term is taken in full, and numbers may be skipped. The wider limit and the earlier
start, since and end count, so the order does not matter. An end can thus move back; it is saved with the replicas like any other, and refused if facts lie beyond it.
Before it gives a hold, the restore looks for pauses outside the backup's time. An undecided double's earlier start stays `waiting`.

**Cost.** The terms of a machine need not be consecutive.

**Tests.** `TestNothingCarriesOverFromOneBackupIntoAnother`, `TestBackupsMergeOverATermThatNeitherHas`, `TestANewerBackupsHoldVouchesForNoOlderPause`,
`TestARestoreAdmitsNoDouble` and `TestABackupOfARecoveredArchiveRestores`. Each fails without the fix. The scripts that restore behind producers, or ask afterwards, were run as copies with `--merge` and `machines vouch --yes` added, and nothing else changed but that an agent with `--token-file` gets no `--token`.
