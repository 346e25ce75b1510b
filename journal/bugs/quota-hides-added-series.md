# A quota hid an added metric

**Found by** an audit of the known bugs at 0db567d4.

**Showed as.** A complete 8 for 16.

**Cause.** The term and the tail were both refused, and the spool gave the tail up.

**Fix.** The tail stays owed, and is [told as refused](quota-hides-machine.md) meanwhile.

**Test.** `a selector`, in `TestNoTotalIsAnsweredWithoutWhatAQuotaKeepsOut`. It failed before.
