# A failed scrape left no tail for an added metric

**Found by** a review of the spool's comparisons.

**Showed as.** A selector was added without a link, and the exporter failed until the link was back. The added metric's total was complete without the machine.

**Cause.** Only a scrape that was sent or dropped was compared with its term.

**Fix.** Every scrape that is taken, tried or due leaves a sighting with its target, in the same commit.

**Test.** `TestChangesLeaveNoTotalWrong`, "a failed scrape leaves a tail for an added metric".
