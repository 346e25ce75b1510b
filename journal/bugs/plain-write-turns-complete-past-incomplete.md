# One write without a hold made a complete past incomplete

Scripts: `plain-write-turns-complete-past-incomplete` (fixed), and `plain-fact-doubts-later-pauses` and `hole-is-filled-before-it-is-doubted` (what is left).
**Found by** a tester of the fixes to writes, at 25c83aa. 093610f caused it.

**How it showed.** A term had shortened a hold. Its producer stated its hold, and an hour with true pauses was complete. After an import, or one plain
write two hours later, that hour had 30 missing and bounds of 4 to 36.

**Cause.** The doubt ran from before the fact's epoch to the term's end, whoever had written there. One time served all of a machine's streams.

**Fix.** A fact can change only the holes that it falls in. So the node asks a replica for those, behind a barrier, and declares them as spans of that
one stream (`ingest/unaware.go`, `inventory/holdcut.go`). A tail is declared from the fact's epoch to one former hold after the fact. Time that was no hole
is not doubted, and a repeat of a saved reading declares nothing. The importer still states no hold, since a file may well be at the old pace.

**Tests.** `TestAFactWithoutAHoldCastsNoDoubtOnThePausesOfOthers` failed before in all four cases. `TestAProducerWithoutAHoldStaysDoubtedAndSeldomDeclares` guards
the cost. The tester's checker, with its own declaration of `unaware` taken out, passed 118 seeds.

A gap between facts with a hold could still [turn into a tail](plain-fact-widens-gap-of-another.md).

**What is left, and why.**

- *Time declared ahead.* Stored facts do not say what their producer stated. So without a declaration for every write, the spans must reach beyond the last plain
  fact: one former hold at first, and up to a day for a producer that has gone on long. A producer that states its hold and takes over has its pauses doubted
  until then. They were a tail before, so no answer goes back. Marking each stored fact would end this, but needs a new format for the log, the files and repair.
- *A hole that is filled between the look and the declaration.* A rival with a hold may be saved and asked about meanwhile. Its pauses are then doubted, so `missing` grows,
  although no answer is wrong. The declaration must come before the save, or a crash between them would leave a false pause. A second look cannot take it back, since answers
  have rested on it. What would do is to announce each such declaration, hold back the source's questions, and look only then. That was not built: it takes two changes of the
  inventory for one, and gives 503 to questions if the majority is lost in between, for a race that needs two producers of one source. With the leader killed, the script showed it 8 times of 8.
- The time between spans that are joined beyond 256 is doubted too.

**The tester's leads.** A stream that ended and returned with a shorter hold got no former hold (`TestAStreamThatReturnsWithAShorterHoldHasItsFormerOne`), and a plain
write got 503 while the clocks were in doubt (`TestUnawareSpansAreDeclaredWhileTheTimeIsInDoubt`). Both tests failed without their fixes. By reading, a term that is declared before
the upgrade ends still gets no former hold. Earlier nodes cannot store one, and afterwards such a term looks like a listed one, whose pauses are meant. The changelog has the step.

**Cost.** Eight bytes for each stream. A producer without a hold waits for a declaration each time that its run has grown fourfold, and then about once a day. A plain
write whose epoch began outside its span costs a barrier. `unaware` has moved from the stream to the entry, as spans; no release had it.
