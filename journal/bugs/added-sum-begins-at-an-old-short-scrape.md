# An added sum is a hole before it was added

**Found by** the seeded world, with seed 77006.

**Showed as.** The sum's stream began two minutes before its flag, and that time stayed incomplete.

**Cause.** Probably a scrape that a lost spool had left short, which makes every sum due from its time. We have not confirmed that.

**Fix.** None yet.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
