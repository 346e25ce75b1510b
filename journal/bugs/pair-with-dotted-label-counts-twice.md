# A pair with `prometheus.replica` counted twice

**Found by** an outside test of the relay's fixes, before their release.

**Showed as.** A complete 10 for 5.

**Cause.** Labels with dots had [become part of a target's identity](siblings-with-odd-label-take-turns.md).

**Fix.** `*.replica` marks a pair by default.

**Test.** `a pair may differ in a label with a dot`, in `TestEvidence`.
