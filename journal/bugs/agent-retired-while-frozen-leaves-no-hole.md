# A machine that was retired while its agent was frozen returned too late

**Found by** a tester of clients and connectors at f8b9c46 (`t2/agent-retired-while-frozen-leaves-no-hole`).

**Showed as.** The time from its end to the thaw was complete without it.

**Cause.** The agent numbered those slots as a gap, but only a reading brought a machine back.

**Fix.** Such slots count as time in which it ran.

**Test.** `one that was retired while its agent was frozen returns from its end`, in the agent's `TestTerms`. It failed before.
