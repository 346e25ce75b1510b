# One node's crash delayed or refused declarations

**Found by** a tester of [the lease on the time](crash-and-slow-boot-reopen-the-past.md), of which both faults were regressions. All clocks were right.

**How it showed.** While one follower of three was killed and restarted every second, all declarations waited, for 20 s and more. After a single crash, a start that was 1 s ahead on arrival
got a final 409 `backdated`, 5 times of 5.

**Cause.** The lease was written as `reached`, so a restarted node told it as time that had been shown, and peers that had run all along took it up. The leader slept in its queue until that time,
as often as it was renewed, and judged starts only afterwards.

**Fix.** The lease has a field of its own, `leased`. A node takes from each peer only the lease that it heard first. A later one is from a crash that it has outlived, so its own time covers what the peer
showed. It takes that one too if the peer's record is ahead of its own time.
A declaration waits outside the queue, for 4 s in all, and then gets 503. It also gets 503 in place of `backdated` if it has waited for a lease, or for a doubt about the time to end.

**Not chosen.** Dropping the lease once a peer with a checked time is heard: after a crash of all, that peer may have been down for longer, and its clock may be slow.
Accepting a start that was timely on arrival: within a lease, nobody knows whether that time was answered.

**Tests.** `TestALeaseDoesNotBindThoseWhoOutlivedTheCrash`, `TestAWaitForALeaseMakesNoStartBackdated` and `TestLeasesThatFollowEachOtherHoldNoDeclarationForEver` fail without it.
`TestALeaseBindsThoseWhoWereDownAtTheCrash` and `TestALeaseBindsThoseWhoseTimeWasBehind` guard the other side. In the tester's scripts, 60 declarations beside the crash loop and the 5 timely starts
all succeed at once. The script of the bug that the lease fixed still holds.

The seeded test of whole nodes, with clock, power and restart faults, found nothing about declarations or the time in 48 seeds of 4 episodes.
Seed 105 failed under "retention", as it does in 2 of 22 runs without this change. A partial answer about levels named as unavailable the one group whose hold reaches past the horizon, and gave
another group. The judge excuses that only if no group is given, so its rule looks too narrow. It was left as it is.

**Cost.** Reports and the `clock` file have one more optional field. The file gets it once the second set of features is on.
