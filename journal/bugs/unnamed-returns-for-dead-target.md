# The unnamed machine could not be retired while a dead target stayed listed

**Found by** reading, after a tester's `restart-makes-retired-target-unnamed`.

**Showed as.** With `--machine-label`, a relay whose spool is new or from f8b9c46 does not know the machine of a target that is already dead, so `unnamed@SITE` is a tail.
That much is right. But it came back with the next failed scrape whenever it was retired, so no total of the site could be complete.

**Cause.** Every failed scrape of such a target counted as time in which the unnamed machine ran.

**Fix.** Only a target's first does. The unnamed source remembers the targets in the spool, and later failures only say that readings are due (`relay/unnamed.go`).

**Test.** `the machine that stands for a dead target can be retired, until another is down`, in the relay's `TestStories`, failed before.

**Limits.** It returns once more if the target was not reported for a day, and each time beyond 4,096 such targets.
