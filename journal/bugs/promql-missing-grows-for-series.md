# `missing` of a PromQL aggregation grew as a target's scrapes arrived

**Found by** an outside test of the core at a3e1e79a. 0db567d4 has it too.

**Showed as** a `missing` of 5, 16, 12, 8, 3 and 0 for `sum(rate(jobs[5m]))`, as five scrapes of three series came. The bounds held.

**Cause.** Each series has its target's absent scrapes as its `missing`, and an aggregation adds those up. So each series that became known counted them again.

**Fix.** Such a point is [counted anew](../counting-scrapes-once.md), with each source once.

**Test.** `TestMissingNeverGrowsAsSeriesBecomeKnown`.
