# A quota left totals incomplete for good

**Found by** the seeded world.

**Showed as.** A relay's new stream was refused, and later declared. `unnamed@SITE` kept its totals incomplete.

**Cause.** The spool both told the archive of the refusal and had that machine stand for the stream. An earlier attempt to drop the second gave wrong bounds, because its tail had hidden [another bug](added-sum-begins-late-after-a-restore.md).

**Fix.** No machine stands for what the archive is told of as refused.

**Test.** The list of that name in `internal/lab/chaos/testdata`.
