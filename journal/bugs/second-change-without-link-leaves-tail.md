# A second change of selectors left a tail

**Found by** an outside test of the seam for one stream, which had caused it.

**Showed as.** After two changes without a link, the last stretch stayed incomplete, and an added metric was set aside.

**Cause.** The declaration had copied the source before its first scrape, and then stalled. Terms were planned from the copy, but tails from the source.

**Fix.** Terms are planned from the present sightings too.

**Test.** `TestChangesLeaveNoTotalWrong`, "selectors that came and went count after a declaration that has stalled".
