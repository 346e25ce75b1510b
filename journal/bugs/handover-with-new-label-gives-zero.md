# A handover together with a new label gave a complete 0

**Found by** an outside test of the handover's fixes.

**Showed as.** An agent got a label, and a metric went from `--series` to a stream. For one period, its total was a complete 0.

**Cause.** The label's term also brought the narrower profile. The stream began only with the next.

**Fix.** A label's term brings no profile that leaves a wanted stream's metric out. The handover does that.

**Test.** `TestAHandoverTogetherWithANewLabelLeavesNoTotalWrong`, which fails without the fix.
