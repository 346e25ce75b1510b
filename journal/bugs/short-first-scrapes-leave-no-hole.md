# Short first scrapes left no hole

**Found by** an outside test of spools at 0db567d4 (`short-first-scrapes-leave-no-hole`).

**Showed as.** A complete 3 for 43.

**Cause.** Only an `up` of 0 moved a sum's start back.

**Fix.** So does a scrape that is short of its count.

**Test.** `a sum begins with its machine's first scrape, though all parts of that are lost`, in `TestEvidence`.
