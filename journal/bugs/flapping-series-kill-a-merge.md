# Series that come and go killed a merge

**Found by** the project's own test of the largest inputs.

**Showed as.** One target had a random half of 38,000 series in each scrape. Before its day was written, a node of 2 GiB was
killed.

**Cause.** Each lane had a stretch for every other sample, of about 70 bytes in memory, and a merge gathered all 27 million.
So did every page of a backup, however short.

**Fix.** A merge gathers a million at a time, in the order of their series. Other readers condense those outside their span
to one for each hour.

**Test.** `TestSeriesThatComeAndGoAreMergedAndReadInLittleMemory`.

**Tried, and cost.** Such a merge reads the lanes' heads once for each turn. A level query about that whole day gets 413 at 2
GiB, and its backup takes 45 s.
