# A point was wider in a longer range

**Found by** the fuzzer of an outside test of the core at a3e1e79a, as a lead.

**Showed as** an upper bound of 650 for one instant of `sum by (machine) (max_over_time(x[17m]))`, and 3,850 in a longer range. The metric had streams and targets.

**Cause.** If a stream's labels change in the range, the aggregation is made in two steps, of which the first also groups by those labels. Targets leave them open, so their holes then counted in each group, or in countless ones.

**Fix.** With targets, such a sum, count or mean is tallied by the replicas, which tell series apart anyway.

**Tests.** `TestALaterChangeOfLabelsWidensNoPointOfALongerRange` gave 608 and +Inf without the fix.

**Cost.** Those questions read samples in place of summaries. That was not measured.
