# A crash and slow clocks reopened the last minute

**Found** while [the rule for clocks that go back](clocks-that-go-back-have-one-rule.md) was written.

**How it showed.** All nodes were killed, and started with clocks 25 s behind. A machine that was then declared began in time that had been answered as complete, and `missing` grew.

**Cause.** The record of the time was up to a minute old, and said nothing of what had been shown since.

**Fix.** The record is a lease. A running node writes that it has reached 3 s ahead of its time, and renews that every 2 s. A stop in good order writes the true figure.
A repeat of under 4 s is waited out by the leader and is no clock trouble, so a quick restart with right clocks refuses nothing.
The record has its own goroutine: in the gossip loop, a silent peer would delay it, and a disk that hangs would stop the gossip.

**Not chosen.** A lease of a minute would stop declarations for as long after each crash. A file that is emptied and written in place saves a sync, but a power cut can then leave no record.

**Tests.** `TestACrashOfAllNodesReopensNoPast`, `TestARecordIsAheadOfItsTime` and `TestADeclarationWaitsOutABriefRepeat` fail without it. The script that showed the bug holds.

**Cost.** Each node writes and syncs a small file and its folder every 2 s, also when idle; it was every minute. If all nodes return within 3 s of a crash, a declaration that begins something
waits for the rest of that time. That took 1.4 s. At first [one node's crash did the same](one-nodes-crash-delays-declarations.md).

**What is left.** The lease is not enforced: answers go on when no record can be written, since a full disk must not stop them. So [time can still repeat](full-disks-and-slow-boot-reopen-the-past.md) unnoticed if the records of all nodes were late
at the crash, and the clocks are then behind by more than the outage. That takes disks that are all full, or all need about a second to sync, or a step ahead in the last moment.
Until the second set of features is on, the file has no lease, and up to 2 s can repeat.
