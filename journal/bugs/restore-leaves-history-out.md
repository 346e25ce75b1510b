# A restore left history out with status 0

**Showed as.** A year went into a cluster with the default retention, and 2,184 of 8,760 readings arrived. A longer retention brought no more.

**Cause.** The restore declared machines first, after which the horizon cannot move back, and counted what it had left out afterwards.

**Fix.** It stops before its first change, for all its backups at once, and names the retention. It goes by the machines' lives, since a pipe's readings come later.
It does not stop in the backup's own archive, or for the days that have expired since a backup of the last week. Otherwise nearly every recovery with the same retention would stop.
Without that limit of a week, an old backup would again have been restored to nothing. `lacuna copy` stopped already.

**Test.** `TestARestoreThatTheHorizonWouldCutChangesNothing`.
