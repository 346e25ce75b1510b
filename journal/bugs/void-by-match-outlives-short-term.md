# A void by site outlived a term that was shorter than a slot

**Found by** a second outside test of this round's mends to copy and import.

**Showed as.** A complete 10 for 30, for good.

**Cause.** It began at a slow stream's seam, and only a term that began after that could end it.

**Fix.** Any term that lasts beyond its beginning can.

**Test.** `TestAVoidBySiteEndsWithATermThatIsShorterThanASlot`.
