# A stand-in lacked the readings that were saved under old labels

**Found by** a run with real senders, and an outside test of passed labels.

**Showed as** an error that the archive had lost readings, after a plain change of labels.

**Cause.** A kept reading went only to a stand-in for the term under which it was filed.

**Fix.** It also goes if that term is still listed.

**Test.** `TestAStandInGetsTheReadingsThatWereSavedUnderOldLabels`.
