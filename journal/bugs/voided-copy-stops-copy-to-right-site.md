# A voided copy stopped the copy to the right site

**Found by** an outside test of this round's mends to copy and import. It was in no release.

**Showed as.** A refusal.

**Cause.** The check for a move took voided readings too.

**Fix.** It leaves them out.

**Test.** `voided-copy-at-a-wrong-site`.
