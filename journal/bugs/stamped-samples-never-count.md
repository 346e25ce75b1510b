# Samples with times of their own never counted

**Found by** an outside test of 448d370c, with a default Prometheus.

**Showed as.** None of 30 acknowledged samples counted, and their time was a hole.

**Cause.** The relay gathered a scrape by its exact time.

**Fix.** Such a sample [joins a scrape](../samples-between-scrapes.md#stamped-samples) whose count then fits.

**Test.** `TestSamplesWithTimesOfTheirOwn` and `TestBoundsHoldWhatATroubledExporterHad`.
