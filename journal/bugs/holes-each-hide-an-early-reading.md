# `missing` allowed for one early reading in all holes together

**Showed as** a `missing` of 3 where two tails could hide 4 readings. The count could then grow.

**Cause.** An early reading was taken to replace a later one. That fails where a hole ends at a mark on the edge of an interval.

**Fix.** Each hole may have an early reading. Counts of sources with an interval and several holes rise, by at most one a hole.

**Test.** `TestSeveralHolesCanEachHideAnEarlyReading`. The slow twin of the query tests had the same rule, and lost it too.
