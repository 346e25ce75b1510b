# A copy left out the time between a target's seam and its term's

**Found by** an outside test of streams that resume before their term. It was in no release.

**Showed as.** A tail for a complete 2.

**Cause.** The copy knew only the term's beginning.

**Fix.** It goes by the target's.

**Test.** `target-that-resumes-before-its-term`.
