# An imported stream kept a lost term from coming back

**Found by** an outside test of the first fixes to the spool.

**Showed as.** With a write token, all of a lost term's readings waited to be admitted.

**Cause.** That fix declared the lost streams with the terms. The token may not give a stream a start before the backup, so all was refused.

**Fix.** After such a refusal the listed terms get what they can first, and the lost ones follow with only the ends.

**Test.** `a stream from before the backup holds up no later term`, in `TestASpoolSendsAgainWhatAnArchiveHasLost`.
