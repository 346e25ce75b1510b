# Label names that change from term to term stalled PromQL

**Found by** a search for other cases of `label-names-stall-sum-without`, after its fix.

**Showed as.** Ten machines had 500 terms, each with 30 label names of its own. `sum(max_over_time(running_jobs[1h]))` then
got no answer in 8 s, even with a token for another site.

**Cause.** A question keeps a machine's terms apart by every label that changes in any selected machine, here 150,000, and
looked each up for each source. Other sites' machines counted too.

**Fix.** Only the token's sites count. An aggregation by over 65 names takes each machine's series and groups those. A scan
by very many names goes by the labels that a machine has.

**Test.** `TestNoAggregationIsAskedForByVeryManyNames` and `TestVeryManyNamesGroupAsTheFewThatMachinesHave`. Both fail
without the fix.

**Tried.** With that alone, a token for all sites still waited: a machine's terms were put in order by insertion, which is
quadratic. They are sorted.
