# A term that was begun just before a loss was forgotten

**Found by** the seeded world.

**Showed as.** A relay moved without a link. The cluster that took its term was lost at once, and in the next, that time was in complete totals of the old site.

**Cause.** The spool dropped the spell when it had the term, but stored the listing only at the end of the declaration. A request between the two failed.

**Fix.** It stores the listing first. That alone did not mend the world's case, where the listing came from the next archive. So it also checks who has answered; only that run of the world has shown this half.

**Test.** `TestARestoreGetsBackWhatCameAfterItsBackup`, "a term that was begun just before the loss".
