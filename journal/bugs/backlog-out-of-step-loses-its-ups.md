# Queues that were out of step lost scrapes

**Found by** an outside test of spools at 0db567d4 (`backlog-out-of-step-loses-its-ups`).

**Showed as.** 30 of 60 scrapes.

**Cause.** The sweep forgot a target to which open gatherings still pointed.

**Fix.** A target is kept while any gathering of its time is open.

**Test.** `a target is kept while its scrapes wait, however far another queue is ahead`, in `TestEvidence`.
