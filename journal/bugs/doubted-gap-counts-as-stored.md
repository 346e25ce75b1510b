# The readings of a doubted gap were counted as stored

**Found by** a developer's test of the spool, before any release had it.

**How it showed.** A source whose readings 1 to 3 wait, and whose reading 4 is stored, had `stored` 4 in the totals of an `over` question.

**Cause.** A gap in waiting time is shown as a tail, but the numbers after it stay. The totals count stored readings by their
numbers, and the scan tells regular stretches by them too.

**Fix.** The tail keeps the gap's numbering, and a census of a window that begins before its end counts the readings themselves.
A second fix, in the scan, came at the same time and was taken out again.

**Tests.** `TestTheNumbersOfADoubtedGapAreNotTakenForReadings`, and `TestTheNumbersOfADoubtedGapCountAsNeitherStoredNorMissing` for
whole questions. Without either fix, that had `stored` 20 for 17, and a pause as missing.
