# Clocks that were set back reopened the past

**Found by** a tester of the core at f8b9c46.

**Showed as.** Two of three clocks went back by two minutes. A machine that was then declared began in a minute that had been answered as complete, so `missing` went from 0 to 60.

**Cause.** The steady time follows a small step at once, and starts are fixed by it.

**Fix.** It remembers where it stood before a step back, less any step forward that has yet to last. Until it is there again, the leader refuses with 503 whatever
needs an intent. `clock confirm` ends the wait. Using that moment as the earliest start would be wrong if the clocks had been fast: a running machine would begin
in the future, and totals would be complete without it.

**Cost.** After most clocks are set back by up to five minutes, nothing can begin for as long. The nodes' reports have an optional field, which earlier programs ignore. The `clock` file gets it once the second set of features is on.

**Limit.** Clocks that have always been slow cannot be noticed. A machine then begins that much in the past.

**Test.** `TestClocksThatAreSetBackReopenNoPast`. Without the fix, the machine begins minutes ago.
