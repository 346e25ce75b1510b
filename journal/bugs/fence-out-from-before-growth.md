# A change could be lost after a cluster had outgrown three nodes (K5)

**Found by:** Reading, while the rule for spreading a change was mended. No run with processes has shown it.

**How it would show:** C is fenced out while the cluster has three nodes. A fourth joins. B is cut off, C returns, and A does not
know that C is out, as after the loss of its disk. A change is acknowledged on A and C. A then starts on an empty disk from B
alone, and both serve without the change.

**Cause:** With four nodes, two holders that are starting may vouch for a change, since a start from one peer refreshes the
inventory. But it does so only if the fence-out's ticket is witnessed, and one from before the growth is not.

**Fix:** The inventory has `Witnessed`. Until that is set, changes are spread by the rule for three nodes. The leader sets it once
every holder has the growth on its disk, and every replica serves, has been told of the growth, and knows of no fence-out. A
cluster of four or more is founded with it, and one that shrinks to three loses it.

**Tests:** `TestAGrownClusterAllowsForFenceOutsFromBefore` failed with the old condition.

**Notes:** The first idea was to refresh at every start from one peer in a grown cluster. That fails, since the growth itself may
be the change that B lacks. The cost: after a growth from three, and during the upgrade, a change waits while a shard has one
holder down and another starting. The field is set only once feature set 2 is on.
