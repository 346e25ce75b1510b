# An aggregation of nested subqueries counted a machine twice

**Found by** a tester of the fixes to expressions. It came with the default resolution for each window.

**How it showed.** After a faster machine had joined four others, `count(max_over_time(avg_over_time((jobs > 0)[10m:])[4h:]))` was an exact 9.

**Cause.** Below an aggregation, series carry only the labels that it needs, so a subquery returned the piece of each resolution as a
series of its own. That is harmless to the aggregation, but an outer subquery gave a point for each piece.

**Fix.** Labels are not dropped below a subquery that has no resolution and lies inside another. The same tester saw that the pieces
also counted against the limit on points, so that a week's graph was refused. Pieces with like labels share their series.

**Tests.** `TestAChangeOfResolutionInAnInnerSubqueryMakesNoSecondSeries` got 7 for 3, and `TestChangesOfResolutionTakeNoMoreSeries` was refused.

**Cost.** Such nested subqueries make all labels of each series.
