# A sender that had once moved was never stored again

**Found by** an outside test of the relay's mends, before their release.

**Showed as.** A complete 3 for 8, [as before](returning-sender-is-never-stored.md).

**Cause.** Its two addresses passed for a pair.

**Fix.** A pair's scrapes overlap in time.

**Test.** `a sender that was away while another began is a target of its own`, in `TestEvidence`.
