# A restart ended the doubt about a refused machine

**Found by** an outside test of the first mend for what a quota keeps out.

**Showed as.** After a relay had been off for a minute, totals were a complete 8 for 16, for another minute.

**Cause.** At its start no source was live, so it told the archive that the refused readings had ended.

**Fix.** As for [silence](silence-ends-quota-doubt.md). What was refused is stored as a sighting, with its end or none.

**Test.** `TestNoTotalIsAnsweredWithoutWhatAQuotaKeepsOut`, "silence and a restart end no doubt".
