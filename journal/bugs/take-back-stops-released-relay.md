# A take-back stopped a released relay

**Found by** an outside test of the fix, before its release.

**Showed as.** A relay retracted a slot again after a take-back, got 409, and sent nothing more of that machine. A node that doubted pauses by itself was refused too.

**Cause.** [The guard](repeated-retraction-undoes-take-back.md) took every request without `seen` for a late one.

**Fix.** A declaration with a producer's receipt counts as made when it arrives, and so do doubts.

**Tests.** `TestAProducerMayRetractAgainWithoutAListing`.
