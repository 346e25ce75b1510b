# A Producer's full buffer kept some of its oldest readings, and dropped newer ones

**Found by** a second reading of changed tests: `TestFullBufferLeavesAGap` had been loosened from one old reading to up to four.

**Showed as.** With room for 10 and an outage of 100 readings, it saved 1, 2 and 93 to 100. The manual says that the oldest are dropped.

**Cause.** Since [a live batch can be taken back](relay-live-readings-wait-as-backlog.md), the backlog lane borrowed those readings at once, and then
waited for the line through the whole outage. They were never on their way, yet could not be dropped. Their number depended on the pauses between tries.

**Fix.** Once a live batch is taken back, the backlog lane borrows nothing until a batch has been delivered (`outbox.stalled`).

**Test.** `TestFullBufferLeavesAGap` demands exactly 91 to 100, so no old reading where it first allowed one. It failed in five runs of five before, and passed 200 after.

**Cost.** None seen. The lane waited for the same delivery before.
