# A restore gave a planned term's labels to a later term

**Found by** a list that we wrote by hand while tracing seed 940840, at 63b5a04f.

**Showed as.** A backup had a planned term. After that term's time, the archive and the spool were lost, and the agent declared its machine with another label.
`restore --one-machine` said that it kept that declaration, but the machine counted under the planned term's labels, in complete answers.

**Cause.** The archive's term was put after only those that had begun at the backup. It so got the planned term's number, and was then taken for that one.

**Fix** (`putBefore`). It follows all terms of the backup that it can. A planned one is left out only if the archive refuses that, which costs a request for each.

**Test.** The list of this name in `internal/lab/chaos/testdata`.

**The seed itself** is `testdata/overtaken-plan-ends-a-resumed-target.list`. There the new declaration begins no later than the planned term, which must be left out.
A target had resumed in it early, so the streams of the term before end a slot too soon, and that slot passes for a pause.
We took those ends off in `putBefore`. The list failed as before, so we undid that. Probably `placeTerms` brings the ends back, since it declares the backup's terms again.

Next we restored such streams under an alias. That kept their readings, but split the machine, which the world forbids.
A target without scrapes for that time passed the list, and was on main for a while. But the archive refuses one within a hold of an ended stream, which the list's streams lack, and it had no place for readings.

Now those streams get a term of their own, up to the archive's (`earlystreams.go`). Without that end, the archive took its own term for this one, and lost its labels. Only a look at the listing showed that.
The archive's readings may leave no room for such a term. That takes readings after the backup in the old term, and a move of the archive's own before the plan. A day then passed for a pause, and its readings were refused.
Now the streams go under `NAME@TIME`, as a copy's history. That never counts beside `NAME`, and has none of its identities, so a later restore puts no term there. Its first slots are a tail if the ended stream's last reading may be held into them.

**Tests.** That list, `TestAnEarlyStreamForWhichNoTermFitsIsRestoredAsAHistory` and `TestAStreamThatResumedAheadOfAnOvertakenPlanIsRestored`.
