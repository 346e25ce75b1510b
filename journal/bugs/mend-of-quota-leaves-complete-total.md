# Declaring a refused machine left a complete total without it

**Found by** an outside test of the first mend for what a quota keeps out.

**Showed as.** An administrator declared the machine, as the 422 said. For some seconds the refused time was a complete 8 for 16.

**Cause.** The doubt ended once the stream was listed, whatever its start.

**Fix.** A refusal leaves a sighting at the source's first slot. The doubt ends only when the listing covers that.

**Test.** `TestNoTotalIsAnsweredWithoutWhatAQuotaKeepsOut`, "a stream that an administrator declares from now".
