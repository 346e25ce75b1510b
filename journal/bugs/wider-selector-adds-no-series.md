# A wider selector added no series, in silence

**Found by** an outside test of this round's mends to copy and import.

**Showed as.** A complete 10 for 30, with status 0.

**Cause.** A profile names only metrics, so nothing showed that more was selected.

**Fix.** The copy compares each target's first and last saved scrapes with the old archive, and ends with an error that names a lacking series and the mend. Totals stay those of what was selected at first. A series that is only in between goes unnoticed.

**Test.** `more-series-of-a-metric`.
