# A metric that a second copy added hid a silent machine

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 20, where one copy gives 20 to 120.

**Cause.** The added metric's tail ends at the machine's last scrape, and not with the range.

**Fix.** The filling was undone at first. It is [back](../targets-fit-their-series.md), and an addition lasts until the range ends.

**Test.** `wider-selectors`, in `TestALaterCopyAddsMetrics`.
