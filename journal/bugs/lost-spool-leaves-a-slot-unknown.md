# A lost spool beside a stalled queue leaves a slot unknown

**Found by** the seeded world, with seed 932826.

**Showed as.** A target's level stayed incomplete for one slot, where the world knows of no loss.

**Cause.** Not traced. The world may only expect the new epoch at another time.

**Fix.** None has been tried.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
