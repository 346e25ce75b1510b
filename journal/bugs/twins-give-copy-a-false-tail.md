# Twins gave a repeated copy a false tail

**Found by** an outside test of [the comparison of saved scrapes](wider-selector-adds-no-series.md). It was in no release.

**Showed as** an error, and over an hour of unknown time, when the same copy ran twice.

**Cause.** Twins with aligned scrapes met a new series a scrape apart. The saved scrape was one's, and was compared with the other's. One tail then reached from the first such scrape to the last.

**Fix.** A series is lacking only if both twins have it, and no saved scrape nearby does. Each stretch gets a tail of its own.

**Test.** `twins-that-meet-a-series-a-scrape-apart`.
