# An external label hid a target

**Found by** an outside test of producers at 0db567d4 (`own-label-against-external-drops-target`).

**Showed as.** A complete 8 for 16.

**Cause.** The labels of `up` ruled out a selector that the series passed.

**Fix.** Once a series shows that, the label rules nothing out for its job. The spool remembers it.

**Test.** `a label of up rules no selector out once a series has its own value`, in `TestEvidence`.
