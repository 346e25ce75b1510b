# After a restart beside a lost zone, nobody could lead

**Found by:** A tester of the fixes to the cluster.

**How it showed:** Of four nodes in the zones a, a, b and c, that of c died. After a restart of the one in b, no node was ready.

**Cause:** Zone a had most votes by then, and a new leader assumed that both its nodes might have lost their disks, although they
had caught up and never stopped. The restarted node could catch up only through a leader.

**Fix:** A voter that replies that it has caught up is not counted among those that may have lost a change.

**Tests:** `TestVotersThatHaveCaughtUpAreNotTakenForLost` failed before the fix.

**Notes:** If all the remaining nodes restart together in that state, none has caught up. They still wait for the lost zone, or for
`--trust-disk`.
