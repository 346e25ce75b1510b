# A change to remote write retracted the relay's own scrapes

**Found by** an outside test of spools at 0db567d4 (`switch-to-remote-write-retracts-own-scrapes`).

**Showed as.** All ten saved scrapes were retracted.

**Cause.** The sender's backlog met complete time, and nothing said that a twin had filled it.

**Fix.** A source that the relay has scraped counts as a twin's up to its last slot.

**Test.** `a sender's backlog retracts none of the relay's own scrapes`, in `TestEvidence`.
