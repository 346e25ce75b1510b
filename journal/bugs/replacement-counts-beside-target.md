# A replacement's last hold counted beside a target

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** A complete peak of 40 for 20.

**Cause.** Only the original stream was handed over at the seam, and the replacement has a longer hold.

**Fix.** A replacement's hold ends where a target gives its metric.

**Test.** `TestAReplacementStandsForItsStreamAlone`.
