# An end in 2207 stood for good

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** A dead machine that was retired with a mistyped year stayed a tail in every total. Retiring again, a new term
and a reset all failed.

**Cause.** Starts and seams had a limit ahead, and ends had none. An end never moves, since the replicas hold it.

**Fix.** A new end over 90 days ahead is refused as `future`, unless an administrator backdates. A reset ends a term that has
such an end after its last fact, and begins one without it.

**Test.** `TestAFarEndIsRefusedOrCanBeDropped`. It fails without the fix.

**Tried, and cost.** A reset leaves a nearer end alone, since that may be planned, and the reset may be for a wrong clock.
