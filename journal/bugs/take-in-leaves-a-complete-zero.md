# A take-in left a complete zero after it

**Found by** an outside test of [substitutes](../substitutes.md), with a real Prometheus, within half an hour. `TestTheTruthOutlastsChangesOfFlags` had one such slot in one run too.

**Showed as** one slot with a complete 0, for good, where a stream had given way to series.

**Cause.** The stream ended with a hole, which reached one hold beyond its end. The tail of the series began only after that. A substitute then took the place of the stream up to its end, and nothing was left of that reach.

**Fix** (`catalog/substitutes.go`). A source that yields its end leaves a tail for its hold.

**Two more** came from the same test. A take-in changed `missing` of the other metrics of a target that it cut, and was not named there. It is now named for all its machine's metrics.
And one substitute was cut wherever another began or ended, which made its level unknown for a hold. Pieces that continue each other are now joined.

**A fourth.** A sum that was added without a link had no stream before its term, so nothing showed the holes of its substitute, and the last slot before each seam was a complete 0.
Its metric is now unknown for a hold after each stretch that is taken in. The rest of a longer hole still counts as nothing, since a substitute has no end by which to tell it from a sum that was dropped.

**Test.** `TestWhateverIsTakenInAMetricHasOneSourceAtATime`, and the three after it.
