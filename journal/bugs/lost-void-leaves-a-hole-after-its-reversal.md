# A lost void leaves a hole after its reversal

**Found by** the seeded world, with seed 54.

**Showed as.** A restore lost a void, and the operator repeated it. When it was later reversed, its time was a hole, although every reading was stored.

**Cause.** The spool [retracts a lost void's time](lost-void-counts-again.md). The repeated void hides that retraction, and does not end it.

**Fix.** The spool no longer retracts. It tells of the lost void with a correction of its own kind, which only questions take for a retraction. That ends where the void is repeated or restored, or when its id is reversed.

**Rejected.** A take-back at the reversal. Retractions are joined, in the spool and in the archive, so it could not spare a true one in the same time.

**Limit.** An agent or relay of an earlier version still retracts.

**Test.** The list of this name, and two stories of `TestARestoreGetsBackWhatCameAfterItsBackup`.
