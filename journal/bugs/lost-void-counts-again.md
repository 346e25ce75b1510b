# A void that a restore had lost counted again

**Found by** a review of what a spool remembers.

**Showed as.** After a restore and a vouch, readings that an administrator had voided were in complete totals, though the agent had seen the void listed.

**Cause.** The spool stored listings without their voids.

**Fix.** It stores them, and retracts the time of one that is lost. Any token may do that, and repeating the void ends it. Declaring the void again would be wrong if it had been reversed since. A spool knows only the voids of its last listing.

**Test.** `TestARestoreGetsBackWhatCameAfterItsBackup`, "the time of a void is unknown until that is repeated".
