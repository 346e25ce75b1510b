# A restart in a scrape dropped a sample that changed hands

**Found by** seeds 9100270 and 9200804 of the seeded world. It had been listed as a hole, as `handover-outruns-the-first-reading`.

**Showed as** one acknowledged sample that was stored nowhere. Its time was a hole.

**Cause.** A metric went from `--series` to a plain stream while a scrape was open. A start gathers the stored requests of open scrapes again under its own selectors, which no longer had the metric. The stream only sees requests as they come.

**Fix** (`relay/handover.go`). A start with other selectors sends itself those samples again, as a sender's retry. It takes only those that a target of the machine was scraped for, of scrapes after all that are done with, and that the stream has not reached.

**What stays.** A metric that feeds a sum too is left alone, since a new sum must not see only some of its parts. So is any, if the spool is full at the start.

**Test.** The list of this name, and `handover-outruns-the-first-reading.list`.
