# One series set a job's scrapes aside

**Found by** a test of the relay's new record and clock, before their release (`one-series-sets-whole-job-aside`).

**Showed as.** Each machine of the job began a term, and lost three to nine scrapes.

**Cause.** An overridden label was taken off targets that were declared already.

**Fix.** Only new targets leave it off. So on a declared one, a series that lacks the label is still answered with it, which is a known issue.

**Test.** `a series that lacks a label of a declared target costs no scrape`, in `TestEvidence`.
