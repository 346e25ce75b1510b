# A scrape settled while the relay refused its rest

**Found by** an outside test of spools at 0db567d4 (`full-spool-settles-half-a-scrape`).

**Showed as.** A complete 3 for 43, and then a retraction.

**Cause.** The six seconds went by the wall clock.

**Fix.** The clock stops while the spool takes nothing.

**Test.** `no time settles a scrape while the spool is full`, in `TestEvidence`.
