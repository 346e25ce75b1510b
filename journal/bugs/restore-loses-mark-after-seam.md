# A restore lost the count at the end of a term's first hole

**Found by** a tester of the operator's tools, at f8b9c46.

**How it showed.** A term began with a hole, which ended at a mark of an epoch from the term before. A pause and a new epoch followed. In the original, the late readings closed the hole. After a restore
they were saved, but a tail stayed until `machines close`. The answer was wider, and never wrong.

**Cause.** A replica holds that hole as a gap, and lists it as a tail, since it cannot tell how many of the readings the earlier term took. A tail has no field for the epoch and count at its end, so no backup had them.
No restore could mend that alone: with the counts 90 and 95 in the marks, `/v1/readings` listed the very same sources.

**Fix.** A backup's readings get an empty tail at the end of that hole, whose epoch and count are the missing ones (`query/page.go`). The restore makes a mark of it (`backup/facts.go`).
It is left out where a later run or hole is of the same epoch, as in plain use.

**Weighed.** Two more fields in a tail would have changed the pages between nodes, the binary encoding and the backup's format. An empty tail fits all three as they are.
A replica sends one only if the request ends with one more byte, which nodes add once feature set 2 is on.

**Test.** `TestLateReadingsCloseARestoredHoleAtASeamAsTheyWouldHave` failed before in all eight cases: with both counts, before a pause, a new epoch, an end, or a pause and an end.

**Cost.** A Go program that asks for readings up to `MaxTime` may see the empty tail. Earlier backups still lack the count.

A tester found that f8b9c46's restore trips over the empty tail if a new epoch begins right there (`released-restore-trips-over-empty-tail`). It gives status 1 and leaves a pause as a tail,
with no reading lost and no wrong bound. That program cannot be changed, and the header that could make it refuse the file is written before any such tail is known. The changelog has the step.
