# A level stayed unknown at a seam of a machine that was known to be off

**Found by** a tester of the fixes to availability and `machines retire`.

**How it showed.** A machine with a hold of ten periods died, was relabelled an hour later, and was retired `--at last`. Levels over
that seam lacked 9 readings for good, with no hole to list or close.

**Cause.** A term with no reading in its first slot always allowed for one held over from the term before, without looking there.

**Fix.** In that case the replica looks at the earlier terms, which are on the same shard. If they had ended, or have a trusted pause, for the whole
hold before the seam, nothing can be held. That waits for the second set of features, so that all replicas agree.

My first version looked only at the earlier term's declared end. The script still failed: `retire` leaves that end at the seam, and closes the silence with a mark.

**Tests.** `TestOnlyAReadingThatCanStillStandMakesASeamUnknown` and `TestASeamStaysCompleteWhenTheTermBeforeItExpires` failed before. The twin has the rule too.

**An outside checker** that still had the old rule then reported `missing` too low: 29 times in a run without faults, and 411 in one with them. In the case that I traced, the machine
had ended nine seconds before it was brought back, with a hold of 400 ms, so nothing could be held. With the rule of [terms](../../docs/reference/terms.md) worked out again from its
own record, it finds no count too low or too high in either run.

**Cost.** One more snapshot for each source that has such a seam in the range. Once the hold before a seam has expired, nobody can tell any more,
so a seam within a hold of the oldest kept midnight is unknown again.
