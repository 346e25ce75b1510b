# The scrapes of a retired target that returned were dropped

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** Each got 204, and a total of 43 was a complete 3.

**Cause.** Only a machine's end was followed by a new term. A reading after a stream's own end was beyond mending.

**Fix.** Such a reading waits, and a term brings the stream back. If that cannot begin at the reading, the stream gets [a seam of its own](../seen-and-declared.md#a-seam-for-one-stream).

**Test.** `a retired target returns when its exporter does`, in `TestChangesLeaveNoTotalWrong`. It failed before. So did the two stories beside it.
