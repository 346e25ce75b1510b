# One unreadable file kept a node's shards short for good

**Found by:** A tester of the fixes to the cluster.

**How it showed:** One day file of a node gave a read error for good, and the node was restarted. It served no shard, and was not
replaced either: 36 of 48 shards stayed on two replicas.

**Cause:** A start waits for files that it cannot read. The node still reported to the leader, which never took it for dead.

**Fix:** The node reports that it cannot open its replicas. It is then given no shard, and after `--replace-after` it loses those
that it has. It takes its share back once it has opened them.

**Tests:** `TestANodeThatCannotReadItsReplicasIsReplaced` failed before the fix.

**Notes:** The node itself still waits until the file can be read or is moved away, so a cluster of three stays on two replicas.
Opening the other shards, and giving the file up as a running node does, was not attempted.
