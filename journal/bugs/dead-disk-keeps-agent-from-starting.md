# A dead file system kept the agent from starting

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`dead-disk-keeps-agent-from-starting`).

**Showed as.** It logged nothing and took no reading.

**Cause.** The first measurement had no time limit.

**Fix.** It has 2 s. After that the agent starts without a maximum, and learns it from the first reading.

**Test.** `TestADiskThatHangsDoesNotHoldUpTheStart`. Before, it did not end.
