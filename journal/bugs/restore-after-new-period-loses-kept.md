# A new period during an outage lost the kept readings

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** None of 12 saved readings came back after a restore.

**Cause.** As in [the case of labels](restore-forgets-first-terms-labels.md): the past was declared again with the new hold.

**Fix.** The same. The new flags then begin a term.

**Test.** `TestARestoredArchiveAnswersAsTheLostOneDid` failed before, for this cause. It changes no period, so only the script on real programs has shown this very case.
