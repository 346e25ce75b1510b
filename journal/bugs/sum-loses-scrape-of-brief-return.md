# A series that was back for one scrape cost its sum

**Found by** a tester of the fixes to producers (`sum-loses-scrape-of-brief-return`), who saw it at f8b9c46 too.

**Showed as.** Two series of a sum left in one good scrape, and one was back for a single scrape. That sum was a hole, though `up` was 1.

**Cause.** A sum waits for those that left with a returning series until that gives its next sample. This one never did.

**Fix.** Its next stale marker ends the wait too (`survey` in `relay/sum.go`).

**Test.** `one of two that left together may be back for a single scrape`, in the relay's `TestStories`. It failed before.
