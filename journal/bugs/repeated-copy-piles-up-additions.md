# Each repeated copy made one more addition

**Found by** a test that failed by chance on a busy host, and a run by hand. It was in no release.

**Showed as.** A target without scrapes for each run, which held up a retirement.

**Cause.** A source is due until the range ends, and by default that is later each time.

**Fix.** A silent target that a copy has fed gets its wider term at once. For a relay's, no addition follows another once the old archive has ended.

**Test.** `again-in-a-silence`, and `wider-selectors` in `TestStories`, which now gives two ends.
