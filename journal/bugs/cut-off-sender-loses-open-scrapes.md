# A sender that was cut off for an hour lost its open scrapes

**Found by** reading the relay's waits.

**Showed as.** Scrapes of which one queue had been ahead were set aside, though the rest came when the link was back. A test showed it, and no real sender was tried.

**Cause.** Their hour ran while the sender was silent.

**Fix.** They expire after an hour only once the sender has gone on without them. Otherwise they wait a day more.

**Test.** `a scrape waits for a sender that is cut off with its queues out of step`, in `TestEvidence`.
