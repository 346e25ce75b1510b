# A wiped zone elected a leader that lacked a change

**Found by:** An outside test of requests that change the inventory at f8b9c46.

**How it showed:** Two of three voters were in one zone. It lost its disks while the fourth node was off, and an acknowledged
machine was gone from the listing.

**Cause:** A new leader was content with any two holders of every shard, also ones that had lost their disks.

**Fix:** That rule applies only if no majority of the voters can be lost while each shard loses one replica, for then Raft itself
has every change. Otherwise the leader must hear all holders of some shard, or two that have caught up.

**Tests:** `TestVotersThatOneZoneCouldHaveLostMayNotLead` failed with the fix taken out.

**Notes:** Leaving out only the wiped nodes would miss old disks. Dropping the rule would keep a cluster from starting with a zone
away. The cost: with most voters in one zone, a start of all nodes waits for an absent zone, or for `--trust-disk`.
