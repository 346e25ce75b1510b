# A series counted twice where its exporter dropped a label of its machine

**Found by** a test of the fixes to answers, at ab7575e5.

**Showed as** an exact 90 for 45, within one term. 0db567d4 has it too.

**Cause.** Series were joined by their final labels only across terms.

**Fix.** A metric with any series that repeats a fixed label goes the same way. Lanes that share no scrape are joined. `/v1/query` with `over`, and the aggregations that it answers, tell series apart by their stored names. There the tallies of such twins are now joined in each bucket.

**Tests.** `TestASeriesGoesOnWhereItsExporterDropsAFixedLabel` and `TestASeriesGoesOnWhereItsLabelPassesToItsMachine`, which fail without the fix.
