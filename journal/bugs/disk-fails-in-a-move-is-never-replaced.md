# A node whose disk failed during a move was never replaced

**Found by** a tester of the fixes to the cluster, at bd0d587.

**How it showed.** While a fourth node copied two shards, their third holder came back on a disk that read none of its files. Long after `--replace-after`,
all 48 shards were short, and the two moves stood still.

**Cause.** A move was abandoned only if another holder was silent. This one reported, so the moves waited for it to serve, and kept both of the new node's places for learners.

**Fix.** A move is also abandoned if another holder is due to be replaced, and does not serve that shard.

**Test.** `TestAMoveGivesWayToReplacingAHolderThatReportsAndDoesNotServe` failed before. In the tester's run, with `--replace-after 20s`, no shard is short after 29 s.
Its shards have no day files, so they are now [rebuilt in place](full-restart-with-bad-sector-stops-shard.md). A copy that first writes day files fails without the fix, and passed twice with it.

**Cost.** The abandoned copy may be made again.
