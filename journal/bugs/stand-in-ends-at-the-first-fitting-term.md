# A stand-in ended at the first term that fitted

**Found by** the seeded world, with seed 931731.

**Showed as.** An administrator planned a label and then another. The agent got the first without a link. Its readings counted under the second.

**Cause.** The stand-in ended where any term with its labels began.

**Fix.** It reaches to the end of the last term in its time that has others.

**Test.** The list of this name in `internal/lab/chaos/testdata`, which fails without the fix.
