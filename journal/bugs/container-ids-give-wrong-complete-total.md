# Labels that do not compress gave wrong totals, and stopped shards

**Found by** an outside test of series at d8c128c0. [The weighing of series](../weighed-series.md) had caused it, so no release has it.

**Showed as.** With containers' ids as labels, a complete total was 20,008 for 10,092. More often all three replicas called a sound file damaged.

**Cause.** A reader now took the first 8 KiB of a metric's table, and its names later, through the same buffer. The list of where each target's lanes lie
still pointed into that buffer. Our tests had series that were long but shrank to nothing, or compared only counts.

**Fix.** Names beyond those 8 KiB have a buffer of their own.

**Test.** `TestNamesOfAnySizeComeBackFromAMerge`.
