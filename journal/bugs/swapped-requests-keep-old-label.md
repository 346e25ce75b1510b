# An overtaken request counted under the old label

**Found by** an outside test of the mends for changed labels.

**Showed as.** The first five minutes under a new value came after the next five, and were stored under the old one.

**Cause.** The term began at the first sample to arrive.

**Fix.** It begins at the stale marker of the old series, if that is at most 15 minutes earlier and the machine has no reading since.

**Test.** `TestPassedLabelsOfSamplesThatComeOutOfTurn`, "swapped requests".
