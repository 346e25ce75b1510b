# A counter's first zero was dropped without a hole

**Found by** an outside test of 448d370c, behind Prometheus 3.16.

**Showed as.** An exact increase of 0 for 500.

**Cause.** A sample between two scrapes, of a series that scrapes have too, only waited for its `up`. Its time was retracted after an hour.

**Fix.** Its metric is [unknown in the next scrape](../samples-between-scrapes.md#a-counters-first-zero), or its slot is retracted at once.

**Test.** The two stories about a zero in `TestSamplesWithTimesOfTheirOwn`.
