# A twin's backlog counted twice

**Found by** an outside test of the relay's fixes, before their release.

**Showed as.** A complete 10 for 5, after the other twin had come back with new labels at a new address.

**Cause.** [The fix for a sender that returns](returning-sender-is-never-stored.md) let only the same address supersede labels.

**Fix.** Labels that a pair has had are superseded by any sender.

**Test.** `a twin's backlog counts once, though the other has new labels and a new address`, in `TestEvidence`.
