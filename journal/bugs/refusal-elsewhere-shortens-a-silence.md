# A refusal at one site shortened silences at the others

**Found by** comparing a cluster in which one site was refused at a limit with a twin in which none was, on questions about the other sites.

**How it showed.** The availability report of another site dated a machine's silence from its latest term, and so could leave it off the list. The gain from retiring it was 0. If a machine had given time up, the report got 422.

**Cause.** The report asks again about some machines by their names. A name says nothing of a site, so a refusal anywhere refused that question. The search for silences took the 422 for expired time.

**Fix.** Those questions are about declared machines alone, so they pay no heed to machines that may be undeclared.

**Test.** `TestASiteAtItsQuotaChangesNoOtherSitesAvailability` shows both without the fix.
