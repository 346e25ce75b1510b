# A label after a return without a link leaves a hole

**Found by** the seeded world, with seed 932638.

**Showed as.** A retired agent with a write token returned without a link, and then got a label. The time between stayed incomplete.

**Cause.** Not traced.

**Fix.** None has been tried.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
