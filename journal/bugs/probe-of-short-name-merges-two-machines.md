# A probe's name joined two machines

**Found by** an outside test of the relay's mends, before their release.

**Showed as.** A hole for a complete 8 under `--alike same`: the `up` of `wn1` made one machine of `wn1.a.org` and `wn1.b.org`.

**Cause.** [The first spelling](alike-names-lose-a-part-of-the-sum.md) could be one that fed nothing. The author had seen that, and taken it for too rare.

**Fix.** Only a stream's series add a spelling.

**Test.** `a name that feeds nothing joins no two machines`, in `TestEvidence`.
