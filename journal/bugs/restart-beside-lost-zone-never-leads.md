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

**The second history, run with processes.** Zone a was copied, and b killed, while all three were paused. c came back through a sponsor, and a new machine got 60 readings.

| program | after zone a's return to the copies |
|---|---|
| f8b9c46 | 1,440 readings of 1,500, called complete |
| a trial build without the rule, as in f8b9c46 | the same |
| the present one | no answer, and all 1,500 once c is back |

So what f8b9c46 did in the first history was this loss, with luck on its side. No rule for a start can serve in one and refuse in the other.

The only way out is to make the second history impossible: to leave the group at the two voters of a and b, or to pardon nobody while one zone has most votes. Either way c could not return
through a sponsor, which four nodes promise, and the first would also stop the inventory with either voter. That trades one stop for another, so neither was built.
`--trust-disk` at one voter ends the wait. By reading, the stop cannot begin once some shard has all three replicas on the nodes that are left, which is soon after `--replace-after`.
