# A take-in left a complete zero after it

**Found by** an outside test of [substitutes](../substitutes.md), with a real Prometheus, within half an hour. `TestTheTruthOutlastsChangesOfFlags` had one such slot in one run too.

**Showed as** one slot with a complete 0, for good, where a stream had given way to series.

**Cause.** The stream ended with a hole, which reached one hold beyond its end. The tail of the series began only after that. A substitute then took the place of the stream up to its end, and nothing was left of that reach.

**Fix** (`catalog/substitutes.go`). A source that yields its end leaves a tail for its hold.

**Two more** came from the same test. A take-in changed `missing` of the other metrics of a target that it cut, and was not named there. It is now named for all its machine's metrics.
And one substitute was cut wherever another began or ended, which made its level unknown for a hold. Pieces that continue each other are now joined.

**A fourth.** A sum that was added without a link had no stream before its term, so nothing showed the holes of its substitute, and the last slot before each seam was a complete 0.
The first mend made its metric unknown for a hold after each stretch that is taken in, and the rest of a longer hole still counted as nothing.
It is now unknown up to the metric's next source (`breaksOf`), and for only a hold if none follows. A substitute has no end, so a sum that is added and dropped without a link, and comes back later, leaves a needless hole in between.

With a relay in virtual time, this showed only for a metric that had once been series. Missing scrapes before the sum's first reading were [another bug](silence-without-a-link-counts-as-nothing.md).

**A fifth.** All the time of such a sum was a complete 0 until the first take-in, which is a few seconds after the link returns. Before that correction, the catalog cannot tell a stream's substitute from a void's replacement.
The stream is now due from its first unsent reading (`noteTakeOvers`), so its new term says that readings wait from then on, wherever no target answers. They are admitted like any others, and need no substitute.

**Test.** `TestWhateverIsTakenInAMetricHasOneSourceAtATime`, and the five after it. For the fifth, `TestASumThatTakesOverIsNoZeroBeforeATakeIn`.
