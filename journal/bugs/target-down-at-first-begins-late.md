# A target that was down at first seemed to begin later

**Found by** the seeded world, with seed 920746.

**Showed as.** A complete 5 for 8, for good, with the real programs of the fourth version too. Another target of the job was up, and lacked the metric.

**Cause.** The relay guessed what a target would give only while it was down. When its first sample showed that, it did not look back.

**Fix.** A stream that begins with its target's first good scrape is due from the first failed one.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
