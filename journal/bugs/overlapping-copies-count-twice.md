# Two copies at once doubled an added metric

**Found by** an outside test of copy and import at a3e1e79a. It was in no release.

**Showed as** a complete 400 for 200.

**Cause, fix and test** are those of [the restore's case](restore-doubles-added-metric.md).
