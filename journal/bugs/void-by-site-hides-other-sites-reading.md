# A void of one term hid a reading of the term before

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** After a move within an hourly slot, voiding the new site gave the old one a complete 7.5 for 10.

**Cause.** The void began at `since`, and hides every slot that it touches. That slot belongs to the earlier term.

**Fix.** It begins at the last seam. Streams with earlier seams get entries of their own, so no format changes. Voids that were made before stay as they are.

**Tests.** `TestAVoidOfATermBeginsAtEachSeam`.
