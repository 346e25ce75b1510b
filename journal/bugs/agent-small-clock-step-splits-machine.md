# A clock that was ahead made an agent take itself for a clone

**Found by** a tester of clients and connectors at f8b9c46 (`t2/agent-small-clock-step-splits-machine`,
`t2/agent-second-clock-step-splits-machine`).

**Showed as.** After a step of little over a period, or a second excursion, the agent renamed itself for good, and the overlap was
16 for 8.

**Cause.** The span in which it may meet its own readings was set only if an epoch had begun at the step, and was overwritten by
the next.

**Fix.** It runs from the step to the furthest that the archive can have taken, and is joined with one that has not passed.

**Test.** `TestASourceKnowsAllThatItsClockHasPutAhead`. It failed before.
