# An added metric with a label of its own was a complete 0

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 0 for 20.

**Cause.** No probe had the series, so no source stood for it.

**Fix.** There are no probes any more: [every such series is found](../targets-fit-their-series.md).

**Test.** `own-label-against-that-of-the-up`. The varied histories of `TestRandomHistoriesOfRealTwins` failed so before.
