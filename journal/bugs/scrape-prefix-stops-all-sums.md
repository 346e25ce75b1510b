# An exporter's `scrape_errors_total` stopped its sums

**Found by** an outside test of producers at 0db567d4 (`scrape-prefix-stops-all-sums`).

**Showed as.** No sum at all.

**Cause.** The sums' count skipped every name that begins with `scrape_`.

**Fix.** That count is gone.

**Test.** `an exporter's series counts, though it is named like a report`, in `TestEvidence`.
