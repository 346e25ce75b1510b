# A stream that came with new labels was a complete 0

**Found by** the seeded world.

**Showed as.** With a write token and no link, an agent got a target and a label at once. Its total was a complete 0 until the new term began.

**Cause.** The readings waited before the stream's start, and the archive gave such a wait to the first term alone. That had ended where they began.

**Fix.** The wait goes on to the first term that has time for them.

**Test.** The list of this name in `internal/lab/chaos/testdata`, and `new-sum-has-no-tail-between-terms` for a relay.
