# A restart forgot the change of a passed label

**Found by** an outside test of the mends for changed labels.

**Showed as.** The term began one scrape late.

**Cause.** Until a source had a reading, the change was only in memory.

**Fix.** It is stored at once, with one of the machine's sources.

**Test.** `TestPassedLabelsOfSamplesThatComeOutOfTurn`, "a restart after the first up".
