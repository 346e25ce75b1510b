# A backup without its readings passed for whole

Also `backup-drops-retraction-that-it-read` and `earlier-backup-program-loses-retractions`; and `backup-before-upgrade-is-empty`, which a tester of the operator's tools found.

**Found by** an outside test of backup and restore, at f8b9c46.

**Showed as.** `backup --overwrite` exited with 0 and replaced a good file with one that had no readings: when an empty cluster took the address, and always
against nodes of the first release. Retractions were lost if they came during the backup, or if the first release's program made it.

**Cause.** A listed source that no reply had was not noticed. Those nodes list no `term`, so every source seemed to be declared after the listing. The
second listing was used for ends alone, and the first binary encoding cannot say that time is retracted.

**Fix.** Every listed source must be read, or have ended before the horizon, and the archive's id must be the same after each listing. `--check` and the restore count
the sources. The addresses of `--url` must be of one archive, and `--overwrite` keeps a backup of an archive that this one does not continue. A listing follows every read, and
machines whose retractions or intervals it changes are written again. The first encoding is refused for time that is retracted or waits.

**Cost.** A client of the first release gets 400 for such readings. Checking a file parses its machines.

**Tests.** `TestABackupOfNodesThatNumberNoTermsHasTheirReadings`, `TestABackupFailsIfAnotherArchiveAnswers`, `TestABackupKeepsARetractionThatCameBeforeItsRead`,
`TestABackupReplacesNoneOfAnotherArchive` and `TestTheFirstVersionGetsNoReadingsThatItWouldBackUpAsTrue`. Each fails without the fix.
