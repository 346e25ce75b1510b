# A filtered job with no part in a sum stopped its sender

**Found by** a test of the relay's new record and clock, before their release (`filtered-bystander-stops-relay`).

**Showed as.** 503 within 45 s.

**Cause.** Any report of a target with a profile made its gathering wanted.

**Fix.** Only a stored sample does.

**Test.** `an exporter that is always short, and has nothing selected, holds up no other`, in `TestEvidence`.
