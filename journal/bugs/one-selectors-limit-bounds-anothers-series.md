# One selector's limit bounded another's series

**Found by** an outside test of producers at 0db567d4 (`one-selectors-limit-bounds-anothers-series`).

**Showed as.** Bounds of 0 to 64 for 3,000.

**Cause.** A profile kept each selector's limits without its label matchers, and the narrowest counted.

**Fix.** A rule is widened by each selector that may add series to its metrics.

**Test.** `TestALimitBoundsOnlyItsOwnSelectorsSeries`.
