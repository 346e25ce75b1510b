# A recording rule's series passed for absent

**Found by** an outside test of producers at 0db567d4 (`recording-rule-passes-for-absent`).

**Showed as.** A complete 0 for 16.

**Cause.** Only a series with all of a target's labels got a tail, and only at its second sample.

**Fix.** Any selected sample between two consecutive scrapes gets one.

**Test.** `a rule's series is unknown from its first sample on, whatever labels it lacks`, in `TestEvidence`.
