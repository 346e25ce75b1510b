# A passed label began a term at each scrape

**Found by** an outside test of [the mend for late passed labels](passed-label-changes-late.md), which had caused it.

**Showed as.** Two targets of one job and instance, of which one had the label, made 69 terms in 35 seconds.

**Cause.** Series with one name, job and instance passed for one witness.

**Fix.** A witness is a sender and all the other labels. It must have shown the value twice in a row, and counts no more once it has changed twice in a row.

**Test.** `TestSeriesThatDisagreeChangeNoPassedLabel`.
