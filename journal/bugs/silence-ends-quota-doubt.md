# Silence ended the doubt about a refused machine

**Found by** an outside test of the first mend for what a quota keeps out.

**Showed as.** A quota kept a relayed machine out, and totals got 422. Two minutes after its samples stopped, totals were complete without it.

**Cause.** The spool gave the doubt an end as soon as the source was not live. A declared machine would have had a tail.

**Fix.** The doubt stays open until the machine has a place, the caller is started without the source, or an administrator vouches.

**Test.** `TestNoTotalIsAnsweredWithoutWhatAQuotaKeepsOut`, "silence and a restart end no doubt".
