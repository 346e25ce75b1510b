# A refused selector kept totals refused after it was removed

**Found by** an outside test of the first mend for what a quota keeps out.

**Showed as.** Totals of the present got 422 again a minute after each vouch.

**Cause.** The doubt had no end while the target was live, whatever it selected by then, and was told again every minute.

**Fix.** The doubt is what `listings.Uncovered` leaves of the time in which that selector was scraped. One that has an end is told again only if it changes, or the archive has gone back.

**Test.** `TestNoTotalIsAnsweredWithoutWhatAQuotaKeepsOut`, "a selector that is taken out again".
