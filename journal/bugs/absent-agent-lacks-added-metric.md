# A stopped agent passed for having no series

**Found by** an outside test of clients and connectors at a3e1e79a.

**Showed as.** A total of an added metric was complete without a machine, for the time in which its agent was stopped.

**Cause.** The tail for a target's added metrics ended with its last scrape, and not where the next target began.

**Fix.** It ends there. The new random test found two more: no tail where a resumed target's scrapes wait, and none for a new target whose first scrapes failed just after a move.

**Test.** `TestAnAddedMetricIsUnknownWhileItsAgentIsStopped`, and seeds 89 and 106 of `TestEveryTotalHoldsAfterManyChangesWithoutALink`. They fail without the fixes.
