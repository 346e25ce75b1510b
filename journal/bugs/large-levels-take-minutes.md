# A level of very large values took minutes

**Found by** [a comparison of two builds](../speed-work-compared.md).

**Showed as** a question of over 100 s that held up others.

**Cause.** Each raise of a few sums was charged to the whole column, which was then measured again every few steps.

**Fix.** Such a raise measures only its own sums.

**Test.** `TestALargeRaiseLooksOnlyAtItsOwnSums`. It fails at 0db567d4. The slow question itself was not kept, and was not run again.
