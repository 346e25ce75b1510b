# An added sum stored half a scrape

**Found by** an outside test of spools at 0db567d4 (`added-sum-stores-half-a-scrape`).

**Showed as.** A complete 20 for 120.

**Cause.** The count had included parts that the earlier flags ignored.

**Fix.** A new or wider sum gets the parts of open gatherings. Where a part may be gone, the scrape waits.

**Test.** `a sum that is added within a scrape gets the earlier parts` and three like it, in `TestEvidence`.
