# One site used up the names of metrics

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** After one site had declared 100,000 names, other sites and the administrator got 413 for any new metric.

**Cause.** There was one limit for all tokens.

**Fix.** Write tokens may bring the names to 90,000, and a site may have no more than it leaves of those.

**Test.** `TestSitesThatInventMetricsLeaveNamesToOthers`. It fails without the fix.

**Tried, and cost.** With a fixed share, a few sites together would still use all up. With this rule each further one gets
half of what is left.
