# An early report counted as a sample

**Found by** a test of the relay's new record and clock, before their release (`early-report-counts-as-sample`).

**Showed as.** A hole after about 4 in 10 restarts, or a complete 4 for 8.

**Cause.** A sibling's report that came before its `up` was counted as the exporter's series, and stayed so.

**Fix.** That is decided at each look, and only once the scrape has settled.

**Test.** `a sibling's report that comes before its up is no sample`, in `TestEvidence`.
