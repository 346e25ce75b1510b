# A running node whose reads hung was never replaced

**Found by** a tester of the repairs to the cluster.

**How it showed.** Of four nodes, every read of one's day files was held up by strace, while its syncs worked. It kept its 36 replicas for good, and nothing said so.

**Cause.** Nothing timed reads.

**Fix.** The stores' reads are counted by the round in which they began, and each tick begins a round once the one before the last has ended. If that fails for five seconds,
`lacuna status` warns, and the node counts as silent for `--replace-after`. So one file that hangs is enough, and a slow disk is not. With four nodes and with five, the seats had passed on
after about 35 s, and the answer was whole.

**Tests.** `TestANodeWhoseReadsHangIsReplaced` failed when the leader ignored the hang. `TestOneHungReadStopsTheRoundsWhateverTheOthersDo` covers the counting.

**A wrong guess.** Such a node might never finish a handover, so the first build had it fall silent for a seat that was to move, and the leader wait for its exclusion. It was no quicker, and
was taken out: by rule 22, a new holder starts from two serving peers without the former one.

**A regression, `full-disks-no-longer-expire`.** The counting file system was first put on top of the reserve, which expiry finds by its type. So full disks could not be freed.
`TestAShorterRetentionFreesDisksThatAreAllFull` showed it, as did a tester of this change. It lies under the reserve.

**Cost and limits.** Two atomic additions for each read of a file. The node stays ready, since it still saves writes, and a storage system may hold up the reads of all nodes.
By reading, a peer that restarts meanwhile and needs one of its files waits for it.
