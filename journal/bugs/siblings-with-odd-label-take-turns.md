# Two targets were stored in turn as one

**Found by** an outside test of the relay at d8c128c0.

**Showed as.** A complete 4 for 8, where they differed only in `service.name`.

**Cause.** A target's identity left out the labels that the archive takes only on series.

**Fix.** It has them all. Such siblings are declared alike, so the spool now remembers which target each feeds.

**Test.** `siblings that differ in a label which no target may have both count, also after a restart`, in `TestEvidence`.
