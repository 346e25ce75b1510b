# A void skipped the waiting readings of a stream that had returned

**Found by** an outside test of voids and admissions.

**Showed as** a complete 10 for 3 in the voided time, once the readings were admitted.

**Cause.** They wait for a later term, but lie in the time of an earlier one. That had no such stream then, so the void left its time out.

**Fix.** A later term's stream counts there if its readings wait, as it did if it had a seam of its own.

**Test.** `TestAVoidCoversTheWaitingReadingsOfAStreamThatReturned`.
