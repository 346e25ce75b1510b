# An older backup cast doubt on a later term

**Found by** a tester of c6320b7, which caused it.

**How it showed.** A backup had an `unaware` span that reached ahead. A later term dropped that part, and its true pauses were complete. After that backup was
restored, a complete 4 was 4 to 36, with 30 missing.

**Cause.** A merge filed the spans by their time, as it does retractions. It did so too with the spans that the archive had, when a newer backup brought the later term.

**Fix.** A merge cuts both at the end of their own term, as the beginning of a term does (`inventory/merge.go`, `inventory/holdcut.go`).

**Test.** `TestARestoreLeavesUnawareSpansInTheirOwnTerm` failed before in both orders.

**What is left, by reading.** A backup can have readings beyond a later seam if a reset has dropped them, or if a rebuilt cluster was given a backdated term that the
first never had. A restore states that its pauses are meant, so those between such readings are not doubted.
