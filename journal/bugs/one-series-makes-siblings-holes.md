# One host's series make holes of another's two targets

**Found by** an outside test of the mends to copy and import.

**Showed as.** Bounds of 5 to 105 for a complete 35.

**Cause.** The label that tells the two apart is taken off every target of the job.

**Fix.** A label in which two targets of one exporter differ stays on both.

**Test.** The varied histories of `TestRandomHistoriesOfRealTwins` failed so before.
