# Backups that name no archive were matched wrongly

Also `both-formats-leave-days-refused`.

**Found by** a tester of the fixes to backup and restore, at 70716c4.

**Showed as.** Two archives of the first release each had an `n1` with one start, at different sites. Restoring both into one cluster
needed no `--merge`, and retracted the first one's past. The test showed a retraction with different starts too.
The other way round, a backup of format 2 counted as foreign after one of format 1 of the same archive, and the days that only the older covered were refused.

**Cause.** Format 1 names no archive, so all such archives share one set of identities, made of a name and a start. And only a backup
without a name was looked for among those identities when the restore decided whether it is foreign.

**Fix.** Where either side names no archive, a machine with another site in its first term is another machine, and namesakes that share
no site do not end each other. A named backup is not foreign if it shares a machine with a history that has no name yet.

**Left.** Machines of two such archives that have the same name, start and site cannot be told apart.

**Tests.** `TestNamesakesOfUnnamedArchivesAtOtherSitesStayApart` and `TestANamedBackupFollowsAnUnnamedOneOfItsArchive`. Each fails without the fix.
