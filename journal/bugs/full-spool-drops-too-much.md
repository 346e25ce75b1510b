# A full spool dropped far more than it had to

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** 21 of 31 scrapes were dropped to make room for one.

**Cause.** The size counted lists of series, and what a drop freed did not.

**Fix.** A drop counts each list whose last waiting scrape goes.

**Test.** `TestAFullSpoolCountsTheListsThatItFrees` failed before.
