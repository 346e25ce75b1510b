# A rate over a seam was exact and empty, with a scrape missing on each side

**Found by** a test of the fixes to answers, at ab7575e5.

**Showed as** an exact empty result that later became 70.

**Cause.** A guise's unseen row was kept only where its own holes gave a point. One sample gives no rate.

**Fix.** It is kept wherever its own holes may hide a sample.

**Test.** `TestASeriesGoesOnWhereATermFixesItsOwnLabel`, which fails without the fix.
