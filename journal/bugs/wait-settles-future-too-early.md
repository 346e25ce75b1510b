# A wait ended while a machine could still join

**Found by** an outside test of questions at 0db567d4.

**Showed as** `exact` with no series for an instant 12 s ahead, and later `exact` with 120.

**Cause.** Only the bounds were looked at, and those cover the machines declared so far.

**Fix.** A try notes the end of each range that it reads, also of one that matches nothing. If it began before that end, by the cluster's time, only a timeout ends the wait.

**Test.** `TestNoWaitEndsWhileAMachineCanStillJoinItsRange`. It fails at 0db567d4.
