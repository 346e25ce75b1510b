# A lost void leaves a hole after its reversal

**Found by** the seeded world, with seed 54.

**Showed as.** A restore lost a void, and the operator repeated it. When it was later reversed, its time was a hole, although every reading was stored.

**Cause.** The spool [retracts a lost void's time](lost-void-counts-again.md). The repeated void hides that retraction, and does not end it.

**Fix.** None yet. A take-back ends the hole.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
