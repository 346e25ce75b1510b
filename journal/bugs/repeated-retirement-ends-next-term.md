# A repeated retirement ended the next term

**Found by** an outside test of requests that change the inventory, at f8b9c46.

**Showed as.** An `end` without `term` was declared, the machine was revived from that moment, and the declaration was sent again. The new term
ended at its start, so a running machine was a complete zero.

**Cause.** An entry without `term` meant the latest, which by then was another.

**Fix.** Such an entry is about the latest term that already has all its ends, of the machine or of streams, if there is one. It then changes nothing.
To end a term at the very moment when the one before it ended, name the term, as `lacuna machines retire` does.

**Test.** `TestARepeatedEndSparesTheNextTerm`. Without the fix, two of its repeats make a new version and the third is refused.
