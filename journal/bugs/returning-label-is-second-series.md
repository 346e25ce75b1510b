# A copied series counted twice where its label came back

**Found by** a test of the last mends, at 687d4b27.

**Showed as** an exact 5,940 for 3,270. 0db567d4 has it too.

**Cause.** Each stretch is a target of its own, and questions joined only neighbours of which one had all the other's labels. They joined none if the question took `up` too.

**Fix.** They join all of an exporter's targets that do not overlap, those with the most alike labels first. So `over` also gives the same, whether the copy has made targets or terms.

**Cost.** `BenchmarkExpressionsOfSeries/rate` took 8.6, 9.4 and 10.3 ms at a3e1e79a, and 9.9, 9.7 and 11.5 at b958fd0d, which has other changes too.

**Test.** `TestRandomChangesOfLabelsLeaveEachSeriesOne`. It found [two](new-label-counts-twice-in-its-slot.md) [more](later-copy-mixes-up-sibling-targets.md) bugs.
