# A recording rule's metric that a second copy added was a complete 0

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 0 for 7.

**Cause.** The outlet that filled the tail did not look for series between the scrapes.

**Fix.** The filling was undone at first. It is [back](../targets-fit-their-series.md), with no outlet of its own, so such series get their tail as anywhere.

**Test.** `recording-rule`, in `TestALaterCopyAddsMetrics`.
