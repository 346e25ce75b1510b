# A move ended the doubt at the old site

**Found by** an outside test of the mends for changed labels.

**Showed as.** A new agent was refused at one site, and restarted at another. The first site's total was a complete 8 for 16.

**Cause.** A spool told the archive of one site, its present one.

**Fix.** It tells of each site at which a spell or a stand-in is refused.

**Test.** `TestNoTotalIsAnsweredWithoutWhatAQuotaKeepsOut`, "a site that has been left since".
