# Two huge scrapes stopped a shard for good

**Found by** the project's own test of the largest inputs.

**Showed as.** With one node down, a scrape of 32 MiB of series got 429, and so did every later write of backlog to its
shard. Both nodes made 5,000 checkpoints in six minutes.

**Cause.** The slow write had been handed to a second origin. Each replica then held a vote that filled all its room, and so
dropped the other's offer. Each checkpoint logged that vote again, which made the next one due.

**Fix.** A batch counts for at most a third of the room, so its own writes always leave a replica some for offers. Votes that
a checkpoint logs again do not count towards the next.

**Test.** `TestReplicasThatEachHoldAHugeFactTakeEachOthers`.
