# The fourth version's backup dropped a resumed stream's readings

**Found by** an outside test of streams that resume before their term.

**Showed as.** That program's backup of upgraded nodes succeeded, and restored as a complete 0 where 8 was saved.

**Cause.** It does not know a stream's own `since`, and cuts the stream at its term's.

**Fix.** Clients say in `Accept` that they know it. Other backups of such a stream are refused, to a file or as a night.

**Test.** `TestABackupOfRelease0db567d4IsRefusedAStreamThatHasResumed`.
