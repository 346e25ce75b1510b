# One write of marks took all three replicas past their memory

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** 40,000 marks, each over 399 days, killed three nodes of 2 GiB. The write was in their logs, so they died again
at each start.

**Cause.** A change allocated 200 bytes of stamps for each day of its span, for each metric and shard, on no account.

**Fix.** A metric's stamps are a list of steps, and a change adds at most two, whatever its span. A shard has a fixed number
of steps and a few for each metric. Beyond that the older ones are joined, which only makes some cached totals be derived
again. Stamps are not stored, so an old log is replayed the same way.

**Test.** `TestAMarkTakesNoMemoryForTheDaysThatItCovers` fails without the fix. `TestStampsAreExactUntilTheyAreTooMany`
compares the steps with a plain array.

**Tried, and cost.** A budget of days was considered and dropped: each mark would still cost 400 look-ups under the shard's
lock, and one site could use the budget up for all. The stamp of an hour is now a binary search in the read's own steps.

Three nodes that f8b9c46 had killed this way started with the new program within 260 MiB each, and had the earlier readings.
