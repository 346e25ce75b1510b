# A restore doubled history that had been copied again

**Found by** reading `catalog/doubles.go`, which let restores pass.

**Showed as** a complete 16 for 8.

**Cause.** The lost archive had an hour under `wn1@TIME`, and the new one under `wn1`. Only declarations were checked for that. A copy may leave such history as a hole beside the machine, and a backup with that must be restorable. A restore's own `NAME@START` could double too.

**Fix.** [Questions let the junior name yield](../two-names-of-one-history.md).

**Test.** `TestNoOrderOfCopiesAndRestoresCountsAHistoryTwice`.
