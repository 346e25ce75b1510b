# The readings of a doubted gap were counted as stored

**Found by** a developer's test of the spool, before any release had it.

**How it showed.** A source whose readings 1 to 3 wait, and whose reading 4 is stored, had `stored` 4 in the totals of an `over` question.

**Cause.** A gap in waiting time is shown as a tail, but the numbers after it stay. The totals count stored readings by their
numbers, and the scan tells regular stretches by them too.

**Fix.** For a source with readings that wait, the scan counts the stored readings themselves, and visits every hole.

**Test.** `TestTheNumbersOfADoubtedGapCountAsNeitherStoredNorMissing`.
