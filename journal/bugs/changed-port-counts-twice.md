# An exporter counted twice as it changed its port

**Found by** an outside test of 448d370c.

**Showed as.** A lower bound of 16 for a peak of 8.

**Cause.** The instance is a target's identity, and the old and the new one each had a scrape in one slot.

**Fix.** The new target's first scrape is [a hole until the old one goes on](../samples-between-scrapes.md#an-exporter-that-changes-its-port).

**Test.** `TestAnExporterThatChangesItsPortCountsOnce`.
