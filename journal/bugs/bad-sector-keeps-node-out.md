# One unreadable file kept a node's shards short for good

**Found by:** A tester of the fixes to the cluster.

**How it showed:** One day file of a node gave a read error for good, and the node was restarted. It served no shard, and was not
replaced either: 36 of 48 shards stayed on two replicas.

**Cause:** A start waits for files that it cannot read. The node still reported to the leader, which never took it for dead.

**Fix:** A store whose files cannot be read opens as *unopened*: it takes what the log repeats, and refuses all else. Its replica takes no seat,
so its peers find it absent, and the node's other shards serve. It tries again, and gives up one file for each ten seconds in which it hears
both peers serve. Nothing is set aside until all files that were not given up can be read, so errors that pass cost nothing. A node that
stays unable to open a shard reports that, and loses its shards after `--replace-after`.

**Tests:** `TestFilesThatAreUnreadableAtAStartAreCopiedFromPeers`, `TestNoFileIsGivenUpAtAStartWhileAPeerIsAway` and
`TestAShardThatCouldNotBeOpenedKeepsWhatItWasGivenMeanwhile` failed while opening failed. `TestANodeThatCannotReadItsReplicasIsReplaced`
covers the report. With three processes, no shard was short 12 s after the start.

**Notes:** The first repair had only the report, which left three nodes on two replicas. Keeping unopened shards outside the engine was
considered, but checkpoints would have had to copy their records. That first left [the log undropped](crash-with-bad-sector-floods-files.md), and
[a start of all nodes stuck](full-restart-with-bad-sector-stops-shard.md). `TestAFailedReadIsNoDamage` expected the opening to fail; it now expects the same error from the shard that is opened.
