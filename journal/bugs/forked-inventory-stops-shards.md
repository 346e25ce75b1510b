# A node on a lost branch of the inventory stopped its shards

**Found by:** An outside test of requests that change the inventory at f8b9c46.

**How it showed:** A change of the retention that was never acknowledged survived on one node of 18, while three voters lost their
disks. That node was kept out, and 25 sites had no answer.

**Cause:** The voters gave the revision to another change, and nodes whose branches differ refuse each other.

**Fix:** A greeting lists the last 16 branches. A starting node without a vote goes back to the last revision that it shares with the
cluster, if its replicas cannot have acted on what it drops. For lost declarations, it reads its stores and log, and finds no fact of a source that
they added. Seats may have moved in shards that are not its own, and the horizon as far as the cluster's has.

**Tests:** `TestANodeDropsALostChangeThatTouchedNoMachine` failed with the fix taken out, and `TestANodeDropsALostDeclarationUnlessItHasItsReadings`
with the first version, which dropped no change to a machine. With processes, the node joins again if the lost machines had no readings.

**What stays open** is `lost-declaration-keeps-node-out`: the node holds readings of a lost machine, whose id may name another by now. It also stays out
after a lost retirement, a lost move in its own shards, or a lost horizon beyond the cluster's. Two ways were examined. Setting all its replicas aside
is a second loss in each shard that it shares with a wiped voter. Deleting only the lost sources needs a store that can rewrite its files without them, and
it would not help where a peer has those facts too.
