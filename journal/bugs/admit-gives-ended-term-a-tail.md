# An admission failed on a stream that an ended term cannot take

**Found by** the random test of passed labels.

**Showed as** "term 2 has ended and takes no new streams", so nothing of the machine was admitted.

**Cause.** Earlier terms were given every stream that waited, also tails and those that only resume.

**Fix.** They get only streams whose readings wait before their start.

**Test.** `TestTotalsByPassedLabelsHoldWhatWasScraped`, sender 247.
