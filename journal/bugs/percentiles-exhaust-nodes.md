# A percentile's memory and time were on no account

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** Thirty askings of a median over 80 days at 250 ms killed a node (`percentiles-exhaust-nodes`). A median over
1,024 sources at 10 ms held small questions up for 2 s (`fine-percentile-holds-up-others`).

**Cause.** The levels that a percentile keeps were not reserved. The cost assumed a reading every 10 s at most, so the job
was light, and ran in the request's goroutine or on the light workers.

**Fix.** Levels are reserved as they grow, on the replica and on the asked node, and a refusal is 413 or 429. A replica adds
to a scan's cost by the density that each fine source's numbers show, which reads no file.

**Test.** `TestThePercentileOfADenseSourceIsOnTheAccount` and `TestThePercentileOfADenseSourceIsHeavyWork`. Both fail without
the fix.

**Tried, and cost.** Reserving or costing by the period alone would refuse imported sources, whose period is a second and
whose readings are minutes apart. The density is that of the latest epoch. The asked node still goes by the low estimate, so
it may hedge such a question to other replicas.
