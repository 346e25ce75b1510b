# A void of a target missed the metrics that a second copy had added

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 40 for 20.

**Cause.** They lay in another source.

**Fix.** The filling was undone at first. It is [back](../targets-fit-their-series.md), and a void of a target covers its additions, whichever came first.

**Test.** `voids`, in `TestALaterCopyAddsMetrics`.
