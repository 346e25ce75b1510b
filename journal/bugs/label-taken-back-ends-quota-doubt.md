# Taking a refused label back ended its doubt

**Found by** an outside test of the mends for changed labels.

**Showed as.** A complete 8 for 16, for the time under the refused label.

**Cause.** That time went to a stand-in, which the quota refused too. Only sources had doubts.

**Fix.** A refused stand-in has one.

**Test.** `TestNoTotalIsAnsweredWithoutWhatAQuotaKeepsOut`, "labels that are taken back".
