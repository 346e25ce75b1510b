# Another selector for a stored metric passed in silence

**Found by** a second outside test of this round's mends to copy and import.

**Showed as.** A complete 0 for 20, with status 0.

**Cause.** [The check](wider-selector-adds-no-series.md) needed more series, and not just others.

**Fix.** Any series with a value that a saved scrape lacks ends the copy with that error.

**Test.** `more-series-of-a-metric`.
