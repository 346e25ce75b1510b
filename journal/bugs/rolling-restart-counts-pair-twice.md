# A pair counted twice in a rolling restart

**Found by** an outside test of the relay's fixes, before their release.

**Showed as.** A complete 10 for 5, and then a tail, when each twin came back with a new address and a new label.

**Cause.** A sender was known by its address, so the first to return seemed to stand beside the other.

**Fix.** Its replica label shows that it has had the old labels.

**Test.** `a pair counts once while it is restarted in turn, with new addresses and labels`, in `TestEvidence`.
