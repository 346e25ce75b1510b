# A restart forgot a listed target

**Showed as.** A sender that stores nothing listed a new target, and lost its scrapes. The relay was restarted before it had declared that target, and totals were complete without it.

**Cause.** The targets that were awaited lay only in memory, and the first list after a start declares nothing.

**Fix.** Each awaited target has a note in the spool, with what has been heard of it. A start takes those up, even while the sender cannot be read.

**Test.** Three stories of `TestWhatASenderShows`, from "a target that is listed just before a restart" on. They fail without the fix.
