# Whole sums were never stored

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`relay-sum-loses-first-of-two-absences`,
`relay-sum-stops-after-failed-scrape`).

**Showed as.** In a backlog, 20 of 60 sums were lost where a series was away twice. After a failed scrape from which one series
did not return, none was stored for 5 minutes.

**Cause.** A member's second absence overwrote its first, and a failed scrape excused nobody, however long ago it was.

**Fix.** All absences that a waiting sum needs are kept. A series that has not returned from a failed scrape has left, once
another has given two parts.

**Test.** `a series may be away many times before its sums settle` and `a series that does not return from a failed scrape has
left`, in the relay's `TestStories`. They failed before.

**Cost and limits.** I first excused the series at the other's first part. An older story showed that this retracts a sum whose
part is merely slow.
