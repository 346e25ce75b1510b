# A longer retention restored nothing more

**Found by** an outside test of backup and restore, at f8b9c46.

**Showed as.** After `retention set forever` in a new cluster, a restore of 200 days kept 91, exited with 0, and advised to lengthen the retention.

**Cause.** The horizon is set when a cluster is founded, and never moved back.

**Fix.** Until its first machine is declared, a cluster tells its replicas no horizon, and a longer retention moves it back. After that the restore says what it takes, and
exits with 1 if the retention would have kept what it left out.

**Left out.** Moving the horizon back later. Replicas take each other's highest horizon, so that would need a change of their protocol. For the same reason it does not
move in a cluster that an earlier release founded.

**Tests.** `TestALongerRetentionOfANewClusterKeepsMore` and `TestARetentionThatWasLengthenedTooLateFailsTheRestore`. Both fail without the fix. The script was run as a copy that vouches after its restore.
