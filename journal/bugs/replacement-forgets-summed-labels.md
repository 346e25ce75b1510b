# A replaced sum forgot its lost labels

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** A complete 10 without the machine, where there had been a 422.

**Cause.** Only a part of the original knew of them, and none was left.

**Fix.** A replacement counts with those of its stream.

**Test.** `TestAReplacementStandsForItsStreamAlone`.
