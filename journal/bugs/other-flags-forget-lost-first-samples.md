# Other flags forgot a machine's lost first samples

**Found by** random lists of the seeded world that mix only lost samples, restarts and changes of a relay's flags.

**How it showed.** A sender lost all of a target's first samples, but for their `up` and count. Its plain `--metric` was then given to `--series`. Totals of the time before were a complete 10.75 for 65.

**Causes.**

1. A relay waits some scrapes before it declares a stream for such a machine, since that tail has no end. If the flag went in that time, nothing was left to declare. If it stayed beside the selector, the stream could begin only after the target had given the metric up.
2. A scrape that is a hole gave its former term a tail for new selectors only if it was later than the process and than the last whole scrape. A backlog is neither.

**Fix.** A bare first scrape from before a change of flags gives its machine a tail with an end, for each stream that another machine had then and that was dropped or given to `--series`.
Where scrapes are only counted, the spool does not say whether a short one was bare, so any short one counts. Behind a filter that is the very first, so a scrape counts only within 10 minutes of the change.
And a hole that is later than the newest flag gets its tail whenever it comes, if its term lacks some of the selectors.

I first tried the newest flag in place of the process's start. That mended one list, and left the backlog that settles after a whole scrape.

**Tests.** `TestLostFirstSamplesOutlastTheirFlag` has the counted scrapes, and fails without the tail or without the 10 minutes. Three lists fail without it: [1](../../internal/lab/chaos/testdata/dropped-rule-forgets-lost-first-samples.list), [2](../../internal/lab/chaos/testdata/taken-in-stream-forgets-lost-first-samples.list), [3](../../internal/lab/chaos/testdata/bare-backlog-under-new-selectors.list).
