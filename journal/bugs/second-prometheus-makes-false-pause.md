# A second Prometheus made a false pause

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** After an outage was filled from a twin that scrapes 22 s later, the machine was certainly off for some seconds. The lowest total was a complete 0 for 10.

**Cause.** The twin's first scrape lay in time that was complete, so it was not stored. It still vouched for the step after it, in which the stored reading's hold ran out.

**Fix.** Scrapes that will not be stored are dropped before steps are judged. At the other end of a hole, the last slot stays unknown if a hold would run out after it. A copy now vouches for only half a step before a hole, so that every twin can bridge the rest.

**Tests.** `TestNoTwinMakesAPause`.
