# A repeated copy stops for a job once a label is dropped

**Found by** an outside test of the mends to copy and import.

**Showed as.** Bounds of 0 to 100 for a complete 10.

**Cause.** Each run finds anew which labels the series lack, so its targets differ from the declared ones.

**Fix.** A listed target with that label is still the same one, and takes the scrapes that fit it. Where they no longer do, the copy begins a term.

**Test.** `series-lose-a-label-between-copies`. The varied histories of `TestRandomHistoriesOfRealTwins` failed so before.
