# One write without a hold made a complete past incomplete

Scripts: `plain-write-turns-complete-past-incomplete` (fixed), and `plain-fact-doubts-later-pauses` (what is left).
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
  **Tried, and failed:** declaring nothing beyond a plain fact's slot. The script passed. But 100 plain writes took 100 changes of the inventory, for 6. And where the new producer
  closed the old epoch with a mark, as after an upgrade, the ten minutes since the last plain reading were a complete 0.8, for 0.8 to 8. That is a wrong answer in place of a wide one.
  Taking the doubt back when a new epoch begins has the same fault for a plain write that is under way, since that is saved before it learns of the change. I did not build that.
- A hole that was filled between the look and the declaration made `missing` grow. That [is mended](hole-is-filled-before-it-is-doubted.md).
- The time between spans that are joined beyond 256 is doubted too.

**The tester's leads.** A stream that ended and returned with a shorter hold got no former hold (`TestAStreamThatReturnsWithAShorterHoldHasItsFormerOne`), and a plain
write got 503 while the clocks were in doubt (`TestUnawareSpansAreDeclaredWhileTheTimeIsInDoubt`). Both tests failed without their fixes. By reading, a term that is declared before
the upgrade ends still gets no former hold. Earlier nodes cannot store one, and afterwards such a term looks like a listed one, whose pauses are meant. The changelog has the step.

**Cost.** Eight bytes for each stream. A producer without a hold waits for a declaration each time that its run has grown fourfold, and then about once a day. A plain
write whose epoch began outside its span costs a barrier. `unaware` has moved from the stream to the entry, as spans; no release had it.
