# A sum settled while the relay was down

**Found by** an outside test of spools at 0db567d4 (`restart-settles-half-a-sum`).

**Showed as.** A complete 3 for 43, and then a retraction.

**Cause.** The six seconds went by the wall clock.

**Fix.** They begin anew once the sender has tried again.

**Test.** `no time settles a scrape while the relay is down`, in `TestEvidence`.
