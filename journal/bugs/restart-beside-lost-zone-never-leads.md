# After a restart beside a lost zone, nobody could lead

**Found by:** A tester of the fixes to the cluster.

**How it showed:** Of four nodes in the zones a, a, b and c, that of c died. After a restart of the one in b, no node was ready.

**Cause:** Zone a had most votes by then, and a new leader assumed that both its nodes might have lost their disks, although they
had caught up and never stopped. The restarted node could catch up only through a leader.

**Fix:** A voter that replies that it has caught up is not counted among those that may have lost a change.

**Tests:** `TestVotersThatHaveCaughtUpAreNotTakenForLost` failed before the fix.

**A restart of all nodes.** Seven nodes in the zones aaabbcc stopped in the same way when all five that were left restarted together. Zone c's
vote had gone to a third node of zone a. The group now stays at four voters while the three would share no shard, which is until replacement
begins. `TestALostZonesVoteGivesNoOtherZoneAMajority` failed without that, and the script with those zones holds. The cost is that the inventory
survives one more lost voter in that time, not two.

**What stays open** is a group of three voters, as with the zones aabc. Take two histories, in which c has died and zone a has two votes.
In the first, the three nodes restart. In the second, zone a's disks are copied; b is cut off; c returns through a sponsor in zone a, and changes
and readings are saved; zone a is put back on the copies, c dies, and b restarts. No shard has lost more than one replica. The three
disks are the same in both, so nodes that serve in the first lose saved data in the second, as the earlier release would.

The only way out is to make the second history impossible, by leaving the group at the two voters of a and b. That was worked through and not
built: the inventory would then stop with either of them, and c could not return through a sponsor, which four nodes promise. `--trust-disk` at one
voter ends the wait.
