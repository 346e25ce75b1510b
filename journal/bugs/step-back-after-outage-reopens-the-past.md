# After an outage, clocks that were set back reopened the past

**Found by** a tester of the cluster under faults, at d48dd04. It was a hole in [an earlier fix](clocks-stepped-back-reopen-the-past.md).

**How it showed.** All nodes were off for two days, and nobody confirmed the clocks. Two of three then went back by two minutes, and a machine was declared. `missing` of a minute
that had been complete went from 0 to 60.

**Cause.** A step back that was smaller than the lag of expiry passed for the undoing of a recent step. But that lag also holds every outage, and holds it for good from a day on.

**Fix.** The steps forward of the last ten minutes have a count of their own, in memory. Only those that a running node saw, and that were no jump, go into it. The tester's run gets 503 for the declaration, and the answer stands.

**Test.** `TestOnlyTheUndoingOfARecentStepRepeatsNoTime` failed before in four of its seven cases.

**Cost.** If most clocks are up to five minutes ahead when all nodes start, and are then set right, nothing can begin for as long. That looks just like a step back after an outage.
