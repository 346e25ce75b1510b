# What a restore cannot know passed for known

Also `restore-forgets-new-machine`, `interrupted-restore-leaves-no-hole`, `merge-lifts-forgotten-days`, `expired-term-passes-for-complete` and `restore-into-wrong-cluster`.

**Found by** an outside test of backup and restore, at f8b9c46. The first two and the last were known issues.

**Showed as.** Complete totals without a machine or a retraction that came after the backup, without the machines of a restore that had stopped, and for
days that only another archive or a later term covered. A trial's backup went into a real cluster with exit status 0.

**Cause.** Only the time before a backup counted as unknown, in one list for all archives, from the first declaration on, and any known name got past it.
The right cluster was guessed from names and times.

**Fix.** After a restore into another archive, all time up to then is unconfirmed, and is refused until `machines vouch`. Any stream can be retracted, so it cannot be
less. Covered time is kept for each history, and is recorded with the last declaration. A name gets past forgotten days only within its known terms. Readings as they are stored are
still given, as incomplete, since a backup and the operator need them. A cluster that has machines and no relation to the backup needs `--merge`,
unless it has no readings and only the backup's own declarations.
A range of the Prometheus API is cut only by a doubt that begins before its end.

**Wrong guess.** A backup that names no archive began a new history with each declaration, so the first never finished. The samples of format 1 showed that. And the
manual's steps, run as a test, showed that an import failed before the vouch, since it asked a question. It gives no hold then.

**Cost.** One more command after each restore, and `--merge` behind running agents. While a first restore declares its machines, every question is refused.

**Tests.** `TestRestoredTimeIsRefusedUntilItIsVouchedFor`, `TestNothingIsKnownUntilAllMachinesAreDeclared`, `TestADayMustBeKnownOfEachMergedArchive`,
`TestANameIsKnownOnlyFromItsFirstKeptTerm`, `TestOnlyADoubtBeforeItsEndCutsARangeShort` and `TestRecoveringFromALostCluster`. Each fails without the fix. The scripts that restore behind producers, or ask afterwards, were run as copies with `--merge` and `machines vouch --yes` added, and nothing else changed but that an agent with `--token-file` gets no `--token`.
