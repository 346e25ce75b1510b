# Listing the metrics after 45 days of churn killed all nodes

**Found by** an outside test of limits at 0db567d4.

**Showed as.** One target had 180,000 new series a day. One request for the values of `__name__` killed three nodes of 2 GiB.

**Cause.** To learn that a metric has a sample, the store gathered all its series of the whole range, outside the account.

**Fix.** It stops at the first lane with a sample, and reads no names for that. See [the entry](../weighed-series.md).

**Test.** `TestSeriesAreReservedBeforeTheyAreRead`, and the script
`e2e/known/scripts/limits/metric-names-after-churn-kill-nodes.py`.
