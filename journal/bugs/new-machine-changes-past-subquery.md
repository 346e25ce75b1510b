# A subquery's default resolution was wrong

**Found by** an outside test of expressions and alerts at f8b9c46.

**Showed as.** In `new-machine-changes-past-subquery`, a machine declared today tripled an exact `sum_over_time(sum(jobs)[1h:])` of two days ago. In `subquery-misses-readings`, a level of 60 that lasted 28 s was missed, and the peak was exactly 5.

**Cause.** The resolution was the least of max(period, interval) over every source that the selector matched, whenever it lived.

**Fix.** `query/expr/subquery.go`. Each window takes the shortest period of the sources that live in it, with offsets, pins and inner ranges allowed for. A range is evaluated in runs of one resolution. Over 32 runs are refused, since each evaluates a window again.

**Test.** `TestADefaultResolutionRestsOnTheSourcesOfEachWindow` and `TestASubqueryIsSampledAtThePeriodOfAStreamWithAnInterval`. It fails at f8b9c46.

Cost: a relayed stream with a period of 1 s and an interval of 30 s is sampled 30 times as often, so a long subquery over many such sources may now be refused until it names a resolution.

A tester of the fixes found `subquery-refused-for-nightly-machines`: each stretch without sources counted as two changes, so a graph of machines that run only at
night was refused. Those no longer count. `TestTimeWithoutSourcesIsNoChangeOfResolution` failed before.
