# Older backup forgets a retirement

**Found by** the seeded world, with seed 931963. It fails at a3e1e79a too.

**Showed as.** You restore a backup from before a retirement, and the agent starts again before you restore a later one. The time in which it was retired stays a hole.

**Cause.** The agent has written past the retirement by then, and no end can lie before a saved reading.

**Fix.** None has been tried.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
