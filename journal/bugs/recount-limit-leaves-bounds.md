# The recount of fractions was slow, and its limit took values away

Scripts: `recount-limit-leaves-bounds`, `recount-of-fractions-is-slow`. **Found by** a tester of [the recount's limits](recount-costs-too-much.md), as what
[the fix for whole numbers](idle-peak-loses-its-values.md) left. Both were regressions from f8b9c46, and no release had them.

**How it showed.** Of 1,440 complete daily sums of one meter, some had bounds that differ, and so no value in PromQL, whose warning blamed missing readings.
A backlog could do that to points that had been exact. The daily peak of an idle metric with a few readings of -0.1 took 25 times as long as without them.

**Causes.**

- A reading was added up once for each window that it lay in, and counted against the limit as often.
- Each held 0 was a term of its own, and a long range was divided by machine, so each machine's steps travelled apart.
- Past the limit, cells silently kept wide bounds. Which cells those were depended on how many others were complete.

**Fix.**

- Windows are cut into panes, and a reading is counted in its pane alone. Replicas join the panes of `over` questions and of totals over time.
  For other levels they send each step once, and the asked node joins the panes. The messages keep their bytes.
- A 0 is no term of a total, and a run of zeros is one term otherwise. Levels in steps are divided by time, with up to 64 machines in a share.
- A cell whose value is in doubt is exact, or the question is refused: with 413 and the cause past two billion readings or the memory, and with 503
  if a shard is lost between the passes. Only `partial=true` keeps such a group's bounds.
- Past the limit, cells whose bounds lie within 1e-5 of their value are all left as they are. Incomplete cells count towards that, so a backlog does not widen them.
  An expression gives them a value, and bounds that allow for their rounding.

**What I weighed and did not build.** Measuring the tolerance against the terms, as the first version did, would delete the whole recount. But 1e12 + 0.00001 − 1e12 would
be 0 again, with equal bounds. Deleting the check for whole numbers would save a round trip and some code, but they would then take the time of the fractions below, and their memory.

**Tests.** `TestWindowsThatOverlapShareTheirRecount`, `TestALargeRecountIsRefusedUnlessNoValueIsInDoubt`, `TestARecountThatCanNeverFitRefusesTheQuestion` and
`TestAGroupThatLosesAShardBeforeItsRecountKeepsItsBoundsOnlyInAPartialAnswer` failed before. The last three replace tests that demanded the wide bounds, and
`TestALostShardDoesNotPassForWhole` asks with `partial`. `TestCompleteCellsAreExactWhereTermsCancel` has more windows that overlap, and passed with 150 seeds.
The tester's comparison with fractions found no difference in 3,300 questions on three real nodes. The second script held four times in four.
A second reading found that no test had the rule on incomplete cells. `TestABacklogDoesNotWidenCellsByEndingTheirRecount` has it, and fails if they are not counted.

**Cost.** Seconds for 853 points over a week of 300 machines, on three nodes of two cores each, best of two askings on a busy machine. A star marks wide points.

| question and data | f8b9c46 | before | after |
|---|---|---|---|
| daily peak, idle with a few -0.1 | 0.12 | 10.0 | 0.38 |
| daily peak, balances in tenths that total 0 | 0.026 | 0.57* | 0.13 |
| the same in whole numbers | 0.010 | 0.011 | 0.024 |
| the same in tenths, each pair at a phase of its own | 0.15 | 0.92* | 0.89 |
| daily mean of those | 0.019 | 3.6* | 0.26 |
| sum of daily means, tenths | 0.013 | 0.47* | 0.089 |
| greatest memory of a node, over all 28 questions | 329 MB | 942 MB | 333 MB |

So a total that cancels still takes one more pass over its readings. A question may get 413 or 503 where it got wide bounds, and one of up to two billion readings
is recounted where 100 million were the most. If the memory cannot hold the recount of every cell, those within 1e-5 are left too, and a backlog can bring that about.
