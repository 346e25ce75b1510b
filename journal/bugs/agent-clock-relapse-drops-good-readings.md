# A clock that fell back to its wrong time dropped good readings

**Found by** a tester of clients and connectors at f8b9c46 (`t2/agent-clock-relapse-drops-good-readings`).

**Showed as.** 19 of 20 readings of an outage were dropped as stamped ahead.

**Cause.** Any return to the offset before a forward step proved the step wrong, for the whole boot.

**Fix.** The note of a step is dropped once the clock agrees with the archive's.

**Test.** `a clock that falls back to a wrong time drops no reading`, in the agent's `TestStories`. It failed before.

**Cost and limits.** An agent that has never reached the archive still believes the step back.
