# A loss dropped part of an added metric's tail

**Found by** an outside test of the spool's fixes.

**Showed as.** After a restore, an added metric's total was a complete 0 where it had been a hole.

**Cause.** The tail lay in two terms, and the spool declared again only its last part.

**Fix.** It takes the beginning from the first.

A second case came with a roll-back. While a machine waits for `lost-terms.json`, its tails are not declared, since no term could then begin before their end. Only the lost terms had stand-ins.
Now each listed term that has lost a tail gets one too. No stand-in of the machine ends before its tails are back.

**Test.** `TestALostTailReachesOverAllItsTerms` and `TestALostTailStaysAHoleWhileItsMachineWaitsForTerms`, which fail without their fixes. The second replaces the script `roll-back-drops-uncounted-tail`,
which took two minutes. On the real programs, that gave a complete answer without the machine before the fix, and 0 to 8 in both runs after it.
