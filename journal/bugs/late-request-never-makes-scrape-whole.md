# A late request never made its scrape whole

**Found by** an outside test of spools at 0db567d4 (`late-request-never-makes-scrape-whole`).

**Showed as.** None of five scrapes, after one request came 85 s late.

**Cause.** A gathering of series that are only counted was dropped after a minute.

**Fix.** It waits the full hour. Only those that seem to be of no wanted scrape go earlier, and only for room.

**Test.** `series that are only counted wait as long as the others`, in `TestEvidence`.
