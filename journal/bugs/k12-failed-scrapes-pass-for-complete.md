# Failed scrapes between samples passed for complete

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`k12-failed-scrapes-pass-for-complete`).

**Showed as.** A sender twice as fast as `--interval` had every other scrape fail, and said so. Nothing was missing.

**Cause.** Samples were joined by their step alone.

**Fix.** A stale marker or an `up` of 0 between two samples of that sender keeps them apart, or retracts its slot if it comes
later.

**Test.** `a failed scrape is a hole, however near its neighbours are`, in the relay's `TestStories`. It failed before.

**Cost and limits.** Samples that vanish evenly with no such sign cannot be told from a sender that keeps `--interval`.
