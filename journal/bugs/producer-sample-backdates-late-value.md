# `Sample` put a late value in the slot in which it had begun to measure

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`producer-sample-backdates-late-value`).

**Showed as.** A measurement began at 8 jobs, hung for six periods and returned 40. The first slot said 40, complete.

**Cause.** `Sample` never looked at the clock again.

**Fix.** A measurement that takes over a period is a gap, as it is in the agent, and `Trouble` is told.

**Test.** `TestAValueThatComesOverAPeriodLateIsAGap`, which failed before. An older test had pinned the backdated reading, and
expects the gap.
