# An added sum waits for an administrator after a lost spool

**Found by** the seeded world, with seed 235.

**Showed as.** With an administrator's token, the first sums were a hole until `lacuna machines admit`.

**Cause.** Not traced. The stream lay in two terms when its start had to move back. Four shorter lists of our own did not show it.

**Fix.** None yet.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
