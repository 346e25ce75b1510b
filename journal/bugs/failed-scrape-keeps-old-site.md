# A failed scrape stayed at a relay's old site

**Found by** the test against a log of all samples, once its exporters could fail.

**Showed as.** A relay moved and moved back without a link. Its next scrape failed, and the first site's total was a complete 0 in that slot.

**Cause.** Without a reading, a spell began only if the flags differed from those that the archive had. My first guess, that it began a slot late, did not mend it.

**Fix.** It also begins if they differ from those of a spell that waits.

**Test.** `TestChangesLeaveNoTotalWrong`, "a relayed scrape that fails".
