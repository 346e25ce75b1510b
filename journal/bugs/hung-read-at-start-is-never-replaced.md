# A node with a bad disk reported, and so was never replaced

**Found by:** A tester of the repairs to the cluster.

**How it showed:** Four nodes, and 36 of 48 shards stayed on two replicas. `hung-read-at-start-is-never-replaced`: a read of a day file hung at
a start. `corrupt-extent-crash-loop-is-never-replaced`: it gave EUCLEAN or EBADMSG, and the node exited at every start, though some starts lived
long enough to report. `failed-disk-is-never-replaced`: every sync of a running node failed.

**Cause:** Only EIO at a start counted as a fault of the disk, and any other report was a sign of life.

**Fix:** Every failed read leaves its shard [unopened](bad-sector-keeps-node-out.md), unless permissions or descriptors are lacking. A node whose
replicas are not open, or whose disk fails writes although it has room, counts as silent for `--replace-after`.

**Tests:** `TestEveryFaultOfTheDiskLeavesAShardUnopened` and `TestANodeWhoseReplicasStayIdleIsReplaced` failed without their parts.

**Notes:** A node that is merely starting is not reported as unfit, which would cost it the copies that it has begun. A hung read at a start still
keeps the node's other shards closed.

**Syncs that hang.** With every sync of a running node held up by strace, it kept its 36 replicas. It counts as silent too while a sync of its log
has lasted for over 1.5 s, which already made it unready. One finished sync starts `--replace-after` again, so a slow disk is not replaced.
`TestANodeWhoseSyncsHangIsReplaced` fails without that.

[Reads that hang](hung-reads-are-never-replaced.md) in a running node count too.
