# `@ start()` was now, in an answer for an earlier instant

**Found by** `TestUntidyAnswersAllowEveryPossibleHistory`, at two of its first eight seeds.

**How it showed.** Asked without a time, `jobs - jobs @ start()` was an exact -2, for an instant at which it is 0.

**Cause.** An answer about the present moves back to the newest instant that has settled, but `start()` and `end()` had been compiled as now.

**Fix.** An expression that has either is compiled again for the instant that is answered. So is its estimate. A range keeps the ends that were asked for.

**Test.** `TestStartAndEndAreTheInstantThatIsAnswered` failed before.

**The comparison.** Native answers already met a twin with many terms, planned ones, retractions, intervals and read errors. The random expressions had none of
those and never reached the present, and the availability report had no terms. The new test gives one cluster all of them. It draws histories that the
archive cannot tell apart, and checks expressions with Prometheus's engine, and reports and levels by counting slots. With this fix 40 seeds pass.
Its read errors strike only pages that are not yet cached.

I also had vmalert run `deploy/site-alerts.yml`, with shorter waits, against three nodes and a live writer for 90 s. Of five sites that were healthy, low,
silent, half dead, or low and half dead, each rule fired for just the right ones, and never flapped. Grafana was not tried.
