# A copy of earlier time was a second series

**Found by** a second outside test of this round's mends to copy and import.

**Showed as.** A peak over the seam doubled, and a plain `rate` was refused.

**Cause.** With fewer metrics, that time gets the target `JOB@DATE`, and questions joined only [additions](added-metric-is-two-series.md).

**Fix.** They join it with the one target that begins in its last slot, if either has all the other's labels. Its name cannot tell which that is, since a job may have several. At first the old and the new labels then both counted for part of that slot, which `one-level-in-the-slot-of-a-new-label` shows.

**Test.** `one-series-after-an-earlier-target`.
