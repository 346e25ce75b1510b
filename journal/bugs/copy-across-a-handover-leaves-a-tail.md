# A copy across a handover leaves a tail

**Found by** seed 940290 of the world, at 63b5a04f. It is not shown on the real programs.

**Showed as.** A relay's metric went from a plain stream to `--series`, along with two new metrics. A copy with the new flags then covered the earlier time.
It left `NAME@left-out` as a tail there. Totals of the first metric became incomplete, though its stream had every reading.

**Cause.** The copy puts the three metrics into an addition, which closes with an empty scrape one slot after its time. A new target left a metric to a stream only if that lasted as long as the target.
This stream ended one slot earlier, so the archive refused the addition for counting the metric twice, and a tail stood for all three.

**Fix** (`movein/added.go`). An addition leaves out each metric for which a stream answers in all the time that it copies. If the stream covers only a part of that, the copy is still refused, and leaves the tail.

**Test.** `testdata/copy-across-a-handover-leaves-a-tail.list`.
