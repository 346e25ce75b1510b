# A copy across a handover leaves a tail

**Found by** seed 940290 of the world, at 63b5a04f. It is not shown on the real programs.

**Showed as.** A relay's metric went from a plain stream to `--series`, along with two new metrics. A copy with the new flags then covered the earlier time.
It left `NAME@left-out` as a tail there. Totals of the first metric became incomplete, though its stream had every reading.

**Cause,** from the listing alone. The copy takes all three for metrics that the target lacks in the earlier term, and does not see that a stream answers for one. The archive probably refuses that declaration, and the tail then stands for all three.

**Open.** No fix was tried. The copy could leave a metric out of a term in which a stream has it.

**Test.** `testdata/open/copy-across-a-handover-leaves-a-tail.list`.
