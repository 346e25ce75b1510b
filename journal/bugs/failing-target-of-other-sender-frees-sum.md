# One sender's count spoke for another's series

**Found by** an outside test of the relay at d8c128c0.

**Showed as.** The bounds 5 and 5 for 8, for one scrape, where two senders that are no twins had one job and instance.

**Cause.** A series that a counted scrape lacks was taken to be absent, whoever had sent it.

**Fix.** That does not hold for another sender's series within an interval of the scrape, unless the two have a series in common.

**Test.** `a count does not speak for the series of a sender that is no twin`, in `TestEvidence`.
