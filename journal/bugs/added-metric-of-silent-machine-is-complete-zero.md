# A second copy's metric is a complete 0 for a silent machine

**Found by** a test of the mends to the copy, at 00691b94.

**Showed as** a complete 0 where a hole is due. 0db567d4 has it too.

**Cause.** The check of what is covered ended at each source's last scrape.

**Fix.** A source is due until the range ends, silent or not.

**Test.** `wider-selectors`, in `TestALaterCopyAddsMetrics`. The varied histories of `TestRandomHistoriesOfRealTwins` failed so before.
