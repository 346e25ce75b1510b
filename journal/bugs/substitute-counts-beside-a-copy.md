# A substitute counts beside a copy

**Found by** the script of an open bug, whose check of the bounds began to fail. It was never released.

**Showed as.** A target's label had changed, and its past was copied. A new relay got the backlog from before the change, and the total was a complete 20 for 10.

**Cause.** The copy keeps the earlier label under `JOB@DATE`. The relay's scrapes with that label went to a substitute, and its rivals were only the sources of its own target.

**Fix.** A substitute yields to a `JOB@DATE` with its labels. By reading, a history under `NAME@TIME` had the same fault, so no substitute is taken in where one counts.

**Test.** `TestASubstituteYieldsToACopyWithItsLabels` and `TestNoSubstituteIsTakenInWhereAHistoryUnderAnotherNameCounts`.
