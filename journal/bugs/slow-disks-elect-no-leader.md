# Slow disks and starved cores elected no leader

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** `slow-disks-elect-no-leader`: with syncs of 150 ms, declarations got 503 for 45 s after the leader died.
`starved-nodes-elect-no-leader`: with each node running a third of the time, six of six got 503.

**Cause:** Elections, the leader's lease and the waits of a request all had fixed lengths.

**Fix:** The time-out doubles whenever two heartbeats, votes or writes of a vote in a row succeed but take over half of it, and
halves after 20 quiet seconds. The keeper's waits follow it. The library reads its lease only at a start, so a node that does not
lead starts it again on the same stores.

**Tests:** `TestElectionsEndOnSlowDisks` failed with the doubling taken out. `TestOnlySlownessThatLastsLengthensTheTimeout` covers
the rule.

**Notes:** Four copies of `TestGrowAndShrinkUnderLoadWithCrashes` on one core all passed afterwards.
 With Raft's time-outs alone, four of seven declarations succeeded on starved nodes; the keeper's waits had to follow.
Doubling after every failed election was rejected, because a cluster whose majority was down would be slow when it returned. So
was setting the time-out from the worst round trip, which one freeze would inflate.
