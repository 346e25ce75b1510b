# A later copy mixed up two targets of one exporter

**Found by** `TestRandomChangesOfLabelsLeaveEachSeriesOne`.

**Showed as** terms in which both targets had the labels of one, and tails for the other, once a label of both had changed between two copies.

**Cause.** Two sets of labels were different targets only if they had been scraped at the same time. So each target's new labels passed for the successor of both.

**Fix.** A target takes the place of the one with most of its labels. Two lines of succession are apart for good once any of their members were.

**Test.** The same.
