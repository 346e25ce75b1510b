# Scrapes from before a target's new term counted in no answer

**Found by** the known issues of the fourth version, and the seeded world.

**Showed as.** After a selector was dropped, a target's labels changed or a retired target returned, acknowledged scrapes were set aside until the term began. Their time was a hole for good.

**Cause.** A term is the whole machine's. It cannot be backdated once any other stream has a later fact.

**Fix.** The stream ends at the change, and resumes there in the next term, with [a seam of its own](../seen-and-declared.md#a-seam-for-one-stream).

**Test.** `TestChangesLeaveNoTotalWrong`, and the lists of this name, `relabelled-target-sets-scrapes-aside` and `new-spool-sets-a-labelled-target-aside`.
