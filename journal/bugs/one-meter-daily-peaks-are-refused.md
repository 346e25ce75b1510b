# One meter's daily peaks were refused

**Found by** a tester of [the shared recount](recount-limit-leaves-bounds.md). No release had this fault.

**How it showed.** A meter read 0 at night and negative tenths by day, each second for 40 days. Its daily peaks got 413, "positive and negative readings cancel", though none was positive.

**Causes.** Any negative reading gives slack, so each peak of 0 was recounted, where nothing could cancel. And a batch was sized as if no period were under 10 s,
so one held the steps of all 40 days.

**Fix.** A group of one source is exact at once, unless it is summed over time. The look for whole numbers also tells whether any reading is positive, and a 0 without one is exact.
A batch of cells in steps ends after about 65,000 slots of the true period. The script takes 0.2 s.

**Tests.** `TestCellsInWhichNothingCanCancelNeedNoRecount` failed before. `TestCompleteCellsAreExactWhereTermsCancel` also has single sources and data with no positive value,
and passed with 140 seeds. `TestOnlyCellsWithANegativeReadingAreRecountedForAnIdleMetric` has a second idle machine, and watches that look, since its cell needs no recount.
No test shows the size of a batch.

**What is left.** One bucket is never cut, so a recount of millions of steps in a single bucket can still get 413 on small nodes.
