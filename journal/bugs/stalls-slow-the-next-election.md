# Past stalls slowed the next election

**Found by:** A tester of the fixes to the cluster.

**How it showed:** A follower was frozen six times, and was well again when the leader was killed. Declarations were refused for 17 s.

**Cause:** The stalls had lengthened its time-out, and until that ran out it believed in the dead leader and gave no vote.

**Fix:** A follower goes back to the least time-out if the leader's port refuses connections and nothing has been slow for 2 s.

**Tests:** `TestOldStallsDoNotDelayTheSuccessorOfADeadLeader` failed before the fix.

**Notes:** A leader that falls silent soon after such stalls is still waited for, since silence is also how a starved one looks.
