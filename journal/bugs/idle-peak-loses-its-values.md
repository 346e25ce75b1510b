# The peak of an idle metric lost its values, or took minutes

Scripts: `idle-peak-loses-its-values`, `recount-of-relayed-metric-takes-minutes`.
**Found by** a tester of [the recount's limits](recount-costs-too-much.md). No release had these faults.

**How it showed.** Machines reported 0, and -1 once in 500 readings. Of 1,245 daily peaks of 1,000 such machines, 578 were 0 ± 2e-10, among them all
that had been exact before a backlog came. With 300 machines that each had a phase of their own, 143 peaks took 18 s for 0.1.

**Causes.** Every such cell was recounted, so a reading counted against the limit once for each window that it lay in. And the recount joined all
present levels anew at each change, which is machines times changes.

**Fix.**

- Whole readings give a cell a fraction whose denominator has a known limit: 1 for a peak of totals, the milliseconds for a mean over time, and so on.
  If the bounds hold a whole number and are too close for a second such fraction, that number is the value. This rests only on the bounds being true.
  The asked node has the replicas tell whether those cells' readings are all whole (`query.whole`, with the second set of features). They look at a reading once,
  and stop at a fraction. A group counts as whole only if every shard says so. Other cells are recounted as before.
- The recount keeps a running exact sum, or a heap for the least and greatest. So machines times changes is gone, and the limit need not count it.

**Not built.** With a mark of wholeness in each cell, whole numbers would need no slack and no second trip at all. The store does not know that of a source,
so its saved index would have to change, or every sum would pay for finding out. By reading, a whole lane beside lanes with many decimals may also be rounded in a block's sums.

**Tests.** `TestWholeNumbersThatCancelNeedNoRecount` failed before, and `TestManyLevelsThatOverlapAreReduced` had not ended after 20 s.
`TestAFractionOnAnotherShardIsNotRoundedAway` and `TestALostShardDoesNotPassForWhole` guard the new step. `TestOnlyCellsWithANegativeReadingAreRecountedForAnIdleMetric`
has -0.5 for its -1, so that it still reaches the recount.

The first script has all 1,245 points, and the second takes 0.15 s for 0.02. Of about 8,000 questions against fractions, 2,972 of them under kills and pauses, two differed.
Both were sums over a sampled subquery of means, which is the shape of [an open bug](subquery-rounds-inner-sums.md).

**Cost.** Fractions whose total may be whole take a third round trip. I did not measure that by itself.

**What was left.** Fractions, sums of means and very large whole numbers still met the limit. With -0.1 for -1, the second script took 2.8 s for 0.11.
That has [its own fix](recount-limit-leaves-bounds.md).
