# A call from a copy of the cluster could undo a change

**Found by:** A tester of the fixes to the cluster, by reading.

**How it showed:** In a test, callers that named another branch and a leader made a node without a vote drop an acknowledged
token. A rehearsal's copy with a real address in `--peers` is such a caller. It was not run with processes.

**Cause:** A node that looks for a dead branch of its own believed whoever had dialed it, although it refused them.

**Fix:** Only the answers to its own dials count, which go to the members' addresses. Two holders of one shard must be on the other
branch, and one member must have a leader, so one wrong address is not enough either.

**Tests:** `TestACopyThatCallsUndoesNoChange` failed while callers counted.

**Notes:** A start still waits for an unknown caller that names a later revision. That is the guard against old founders, and it
changes nothing.
