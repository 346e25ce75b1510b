# An admission failed on a stream that could not resume

**Found by** the random test of passed labels.

**Showed as** "term 2 has another site or other labels", so nothing of the machine was admitted.

**Cause.** Labels were compared only back to the term in which the stream had ended. But that end can lie before its term, among readings that wait.

**Fix.** The command compares all earlier terms, as the archive does. With that in `ResumesFrom`, which spools use too, one kept list of the seeded world failed.

**Test.** `TestTotalsByPassedLabelsHoldWhatWasScraped`, sender 1043.
