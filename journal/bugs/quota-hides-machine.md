# A quota hid a machine

**Found by** an audit of the known bugs at 0db567d4.

**Showed as.** A complete 8 for 16.

**Cause.** A refused declaration left no trace in the archive.

**Fix.** The spool declares the site, metrics and time as `refused`, outside the quota, and questions that meet those get 422. Only that spool or an administrator ends it. It needs every node upgraded.

**Test.** `a stream`, in `TestNoTotalIsAnsweredWithoutWhatAQuotaKeepsOut`. It failed before.
