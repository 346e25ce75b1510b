# A restore brought an expired term back

**Found by** following a lead of an outside test of recovery, at 0db567d4.

**Showed as.** An older backup was restored into its own archive. The time in which a machine had been retired became a tail.

**Cause.** The backup had the term without an end, so it was made to last until the next kept term.

**Fix.** A term that its own archive has dropped had ended by the horizon, and is left out.

**Tests.** `TestATermThatHasExpiredStaysGone`.
