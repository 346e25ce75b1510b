# A second target gave its series a dropped label back

**Found by** a test of the relay's new record and clock, before their release (`sibling-gets-dropped-label-back`).

**Showed as.** 5 for 8, by that label.

**Cause.** The second target of an exporter always kept all labels of its `up`.

**Fix.** It keeps them only if nothing else tells it from the first.

**Test.** `siblings both leave a dropped label off`, in `TestEvidence`.
