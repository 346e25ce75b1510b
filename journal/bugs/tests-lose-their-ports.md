# Tests could lose a port before their server bound it

**Found by** a developer's run of the relay's tests.

**Showed as.** `TestRealVmagent` failed once, with "address already in use" for the relay's port. I did not reproduce that.

**Cause, by reading.** The test had the system choose a port, closed it, and gave the number to the relay. Until the relay bound it, and while it was
away on purpose, any other listener or outgoing connection could get it. `TestRealPrometheus`, the lab's test of agents and relays, the test of `up`
and the test of a restarted peer did the same. Local clusters chose below the system's range, but could get each other's ports while a node was down.

**Fix.** All take their ports from `lab/ports`. On Linux it keeps each with a socket that is bound and never listens. A server can still bind it, and
connections are refused while none does, so the tests see what they saw before. No check or time limit has changed.

**Test.** `TestAPortStaysReservedWhileItsServerIsAway`.

**Left.** On other systems the ports are only found free. So are those of the benchmarks' other stores.
