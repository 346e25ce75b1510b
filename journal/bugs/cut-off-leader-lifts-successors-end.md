# A deposed leader lifted its successor's ends, or panicked

Also `paused-leader-panics` and `deposed-leader-panics`.

**Found by** an outside test of requests that change the inventory, at f8b9c46.

**Showed as.** A leader that had handed over, or been paused, lifted End facts that its successor was saving. The successor's
change then took effect with nothing to guard the seam, and a node that was behind acknowledged readings into terms that had ended.
At other times the old leader died with `slice bounds out of range`.

**Cause.** `lift` read the list of ends from the ledger, which takes a successor's changes from any peer, and asked only its own
belief whether it still led. It then cut the list by the length of an older one, as if others only appended to it.

**Fix.** A leader lifts only what is listed in a revision that its own reign has committed. If the latest is not one, it first
commits an empty change, which a deposed leader cannot. Lifted ends leave the list by their attempt's number.
Asking Raft to verify the lead would not do, as that counts replies to heartbeats that were sent earlier.

**Cost.** One more commit for a leader that inherits a list of ends.

**Tests.** `TestADeposedLeaderLiftsNoEndOfItsSuccessor` and `TestALeaderThatIsDeposedWhileItLiftsGivesUp`. Without the fix, the
first sees an end lifted, and the second has the same panic.
