# The manual's remedy for two lost disks did not work

**Found by** an outside test of backup and restore, at f8b9c46.

**Showed as.** "Restore a backup" waited for shards that stay stopped.

**Cause.** A restore is only writes, and a stopped shard takes none.

**Fix.** The manual says to restart with `--trust-disk` first, and to restore then. The restore says at once that shards are stopped. It does not fail for that, since it is meant to outlast a
restart of several nodes.

**Test.** `TestRestoringAfterTwoLostDisks` follows the new steps. It passes on the earlier code too, since the fault was in the text. The script reads the manual, and was run as a copy that vouches after its restore.
