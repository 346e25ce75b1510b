# A copy gives series a label back that they lost within a day

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 0 for 10.

**Cause.** One scrape a day is probed for such labels.

**Fix.** The old archive's index names every exporter whose series may lack a label, and those are read. Each scrape is also checked against the target that it goes into.

**Test.** The varied histories of `TestRandomHistoriesOfRealTwins` failed so before. So does the story `series-lose-a-label-between-copies`.
