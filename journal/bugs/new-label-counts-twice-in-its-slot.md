# Old and new labels both counted for part of a slot

**Found by** `TestRandomChangesOfLabelsLeaveEachSeriesOne`.

**Showed as** an exact count of 2 series for 1, for up to a slot, where a copied target's labels changed in a later term of its machine.

**Cause.** A later term's first scrape stands from the seam, since nothing else does. That was also applied to a target that begins within the term, while its forerunner still stands.

**Fix.** It applies only to a source that takes over at its start.

**Test.** The same, which counts the series at each second.
