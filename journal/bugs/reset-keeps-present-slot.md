# A reset kept a mark through the end of the present slot

**Found by** reading the new reset.

**How it showed.** In the test, a mark through the next slot boundary, or a reading stamped at the end of the present slot, kept the true reading of that slot out.
A reset found nothing ahead.

**Cause.** Facts were ahead only if they reached beyond the present slot.

**Fix.** That slot is over only if it has a reading from no more than five seconds ahead (`ingest/extents.go`).

**Test.** `TestAResetFreesThePresentSlot` failed before.

**Cost.** A true mark through that boundary now makes a reset begin a term. If a finer stream of the machine has read on into the slot, the term cannot end
before it. The slot then stays in the old term, as a tail.
