# A series' own label was lost when its up gained that label

**Found by** an outside test of this round's mends to copy and import.

**Showed as.** A complete 0 for 10.

**Cause.** A series was never given to a target that it contradicts, if any other fitted better, even one that had ended.

**Fix.** That now holds only for a twin's target.

**Test.** `own-label-that-the-up-gains`.
