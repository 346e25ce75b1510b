# A copy keeps a passed label that the `up` has lost

**Found by** a test of the mends to the copy, at 00691b94.

**Showed as** a complete 10 for 0. 0db567d4 has it too.

**Cause.** Only the times in which the `up` had the label were noted.

**Fix.** Its absence is a sighting too. A label that only series had never went away either. It now does at the first whole scrape of a long time without it.

**Test.** The varied histories of `TestRandomHistoriesOfRealTwins` failed so before. The story `label-of-a-series-goes` has the second case.
