# A copy stopped at an ended term

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** With earlier labels in a term that had ended, the copy failed with a conflict and copied nothing.

**Cause.** A new stream of an ended term got the term's end, and an end cannot move.

**Fix.** A stream that is new may have an earlier end of its own. Nothing is saved of it, so no end moves.

**Tests.** `TestAllThatACopySeesIsCovered`, in `earlier-labels-in-an-ended-term`.
