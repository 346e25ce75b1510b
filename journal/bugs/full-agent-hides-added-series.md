# A full spool hid added metrics

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** A complete 3 for 11.

**Cause.** Only a scrape that was about to be sent brought a tail, and that was not stored.

**Fix.** A dropped scrape is noted with its target, in the record of its source.

**Test.** `a full spool leaves a tail for the added metrics that it drops, also over a restart`, in `TestChangesLeaveNoTotalWrong`. It failed before.
