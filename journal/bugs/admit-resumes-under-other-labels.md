# An admission failed on a stream that could not resume

**Found by** the random test of passed labels.

**Showed as** "term 2 has another site or other labels", so nothing of the machine was admitted.

**Cause.** Labels were compared only back to the term in which the stream had ended. But that end can lie before its term, among readings that wait.

**Fix.** All earlier terms are compared, as the archive does.

**Test.** `TestTotalsByPassedLabelsHoldWhatWasScraped`, sender 1043.
