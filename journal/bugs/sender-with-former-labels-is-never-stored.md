# A new sender with another's former labels was never stored

**Found by** an outside test of the relay's fixes, before their release.

**Showed as.** A complete 5 for 8.

**Cause.** It was taken for a twin that had yet to follow.

**Fix.** That now takes a replica label, or a scrape from before the change.

**Test.** `a new sender counts, though it has labels that another has given up`, in `TestEvidence`.
