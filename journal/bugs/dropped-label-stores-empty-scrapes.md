# A dropped label made scrapes empty

**Found by** an outside test of producers at 0db567d4 (`dropped-label-stores-empty-scrapes`).

**Showed as.** A complete 0 for 16.

**Cause.** A series that lacked a label of its `up` fitted no target, and was not missed.

**Fix.** It is of the nearest target that was scraped then. A tie keeps each from being whole.

**Test.** `a series that lacks a label of its up is of that target`, in `TestEvidence`.
