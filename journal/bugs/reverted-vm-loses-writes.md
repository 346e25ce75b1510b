# A virtual machine that was put back with its memory lost writes

**Showed as.** 5 to 16 of 60 acknowledged readings were on no peer. A third of the answers had 1,440 of 2,880 readings, for as long as they were watched.

**Cause.** The process never started, so no rule saw its old state. It used its batches' names again, and a peer answered HAVE for the forgotten batch. Peers also never send again what it once had.

**Fix.** [Stamps that the peers repeat](../old-folders-and-processes.md), and batch names that depend on the facts.

**Tests.** `TestARunningProcessThatIsPutBackLosesAndHidesNothing` fails without either half. `TestAProcessThatHasForgottenWhatItSentCarriesNothingMore`, `TestANodeThatWasPutBackStartsAgainByItself`.
