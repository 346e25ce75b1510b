# An older backup cast doubt on a later term

**Found by** a tester of c6320b7, which caused it.

**How it showed.** A backup had an `unaware` span that reached ahead. A later term dropped that part, and its true pauses were complete. After that backup was
restored, a complete 4 was 4 to 36, with 30 missing.

**Cause.** A merge filed the spans by their time, as it does retractions. It did so too with the spans that the archive had, when a newer backup brought the later term.

**Fix.** A merge cuts both at the end of their own term, as the beginning of a term does (`inventory/merge.go`, `inventory/holdcut.go`).

**Test.** `TestARestoreLeavesUnawareSpansInTheirOwnTerm` failed before in both orders.

**That fix alone gave a wrong answer.** A rebuilt cluster got an old backup, then a backdated term, and then a newer backup, whose readings reached into that term. Their
false pauses were a complete 0.8 for a true 8, where the program before the fix gave 0.8 to 58.4. So a restore also declares, by time, the part of each span
that the source's facts reach, before it writes them (`backup/unaware.go`). Where the terms agree, that changes nothing.
`TestDoubtFollowsRestoredFactsIntoALaterTermAndNoFurther` failed without it. The same step after a frame of ends has no test of its own.

**Cost.** One more request for each batch of a restore that has such spans.
