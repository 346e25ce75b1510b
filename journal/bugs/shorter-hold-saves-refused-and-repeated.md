# After a shorter hold, an old epoch's numbers are not compared

**Open.** **Found by** a tester of the fixes to writes, at 70716c4. f8b9c46 does not have it.

**How it showed.** A program wrote in one epoch, and gave no `hold`. A new term shortened the hold. Then a number that was sent again with another time
was stored twice, a run with one rival reading was refused but its other readings were stored, and a mark was acknowledged and passed over.

**Cause.** So as to claim no pause that such a producer did not mean, the node saves each of its readings in an epoch of its own (`ingest/beliefs.go`).
That drops the numbers, and gives each reading its own verdict.

**What was weighed.** No fix was built, and there is no Go test of it here.

- Splitting a run only at steps beyond the new hold would refuse most runs whole. But a reading's epoch and number would then depend on where its run
  began. A producer that sends the same readings again in other batches would have true readings refused as conflicts.
- The sound fix saves the facts as they were sent, and distrusts that epoch's pauses when they are read. That changes the readers and the folds.

A producer avoids it by giving its `hold`, or by beginning an epoch after the seam. [docs/terms.md](../../docs/terms.md) says what happens otherwise.
