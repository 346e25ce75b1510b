# An exporter's own `scrape_duration_seconds` stopped its scrapes

**Found by** an outside test of producers at 0db567d4 (`exporters-own-report-stops-scrapes`).

**Showed as.** No scrape, and a second target that was all tail.

**Cause.** It passed for the sender's report on another target, and was not counted.

**Fix.** A report without an `up` of its labels is counted as the exporter's series.

**Test.** `an exporter's series counts, though it is named like a report`, in `TestEvidence`.
