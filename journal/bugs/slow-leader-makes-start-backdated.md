# An election turned a timely start into a final refusal

**Found by** a full run of the checks at 0e38e6ee, where `TestAWaitForALeaseMakesNoStartBackdated` failed once under the race detector.

**How it showed.** A start was three seconds ahead on arrival. The leader fell while the declaration waited for a lease, and the next one gave 409 `backdated`.

**Cause.** Only the leader that had waited knew of the delay.

**Fix.** The node that was asked has seen that the start was in time. If the leader then takes over a second and refuses it as backdated, for whatever reason, that node gives 503 and names the cause.
A shorter delay keeps its 409, since producers act on that at once.

**Tests.** `TestASlowLeaderMakesNoStartBackdated` fails without the fix. The two tests of leases now tell every node of the lease, and not only the leader; their limits are unchanged. No tester has tried this fix. A reader saw no loop or loss in the callers.
If every attempt outlasts a producer's patience, it sees only 503, and its new term waits for a quicker leader.
