# Two targets of one job and instance passed for one

**Found by** a tester of the fixes to producers (`sibling-target-down-spoils-series`, `sum-takes-failed-path-for-zero`).
f8b9c46 had only the second.

**Showed as.** One job scraped two paths or modules of an instance, and one failed. The other's series had a hole between every two
samples. A sum with a part from each was stored without the failed part, as a complete 4 for 8.

**Cause.** A target was a hash of `job` and `instance` alone. So one's `up` 0 was the other's failed scrape, and one's part excused the
other's stale marker.

**Fix.** The relay remembers the labels of each `up`, and a series belongs to the one with the most labels that it all has
(`relay/siblings.go`). A series that fits none, or two alike, heeds every `up` of its job and instance, as before. I did not let an `up`
speak only for series with all its labels, since a sender that drops a label would then hide failed scrapes.

**Test.** In the relay's `TestStories`, `a target that fails spoils no series of another at its instance`, `nor any sum of it` and
`a target that fails is no zero beside another at its instance` failed before. `a series that lacks a label of its target still has its
failed scrapes` guards the other direction, and passed before.

**Cost and limits.** One more allocation and look-up for each relayed series in a request; not measured. Targets are told apart only
from their first `up` on, and not at all if the sender passes no `up` or drops the label in which they differ.
