# A loss dropped part of an added metric's tail

**Found by** an outside test of the spool's fixes.

**Showed as.** After a restore, an added metric's total was a complete 0 where it had been a hole.

**Cause.** The tail lay in two terms, and the spool declared again only its last part.

**Fix.** It takes the beginning from the first. One case stays open: while a machine waits for `lost-terms.json`, its tails are not declared, since no term could then begin before their end. They need a stand-in.

**Test.** `TestALostTailReachesOverAllItsTerms`, which fails without the fix. The script `roll-back-drops-uncounted-tail` is expected to fail.
