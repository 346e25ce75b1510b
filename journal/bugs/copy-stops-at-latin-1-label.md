# A copy stopped at a label in Latin-1

**Found by** an outside test with real services at 0db567d4.

**Showed as.** One sample that was not even selected ended the copy with "its answer broke off".

**Cause.** The JSON reader refused bytes that are not UTF-8, which VictoriaMetrics stores and exports.

**Fix.** Such labels keep their bytes. The series counts for its scrape, and spoils that only if it is selected.

**Tests.** `TestALabelThatIsNotUTF8KeepsItsBytes`.
