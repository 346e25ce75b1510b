# A hole stayed before a term whose scrapes had been admitted

**Found by** an outside test of the relay's fixes, before their release.

**Showed as.** With a write token, up to an interval stayed unknown after a target's labels had changed, also after `machines admit`.

**Cause.** The scrapes before the term waited, but the mark that joins the last of them to it was sent, refused and dropped.

**Fix.** A mark waits behind such readings.

**Test.** `TestScrapesThatAreAdmittedLeaveNoHoleBeforeTheirTerm`.
