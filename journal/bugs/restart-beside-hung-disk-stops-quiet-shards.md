# A restart beside a hung disk stopped the shards that had no writes

**Found by** a tester of the cluster under faults, at d48dd04. f8b9c46 has it too.

**How it showed.** Every sync of C hung, while one machine wrote. B was stopped in good order and started again, and never got ready. 47 of 48 shards refused writes.

**Cause.** A replica said that its disk hangs only while a step of its own waited for a sync. A quiet one seemed sound, so it was not excluded, and then could not record B's fence.

**Fix.** A sync of the node's log that hangs counts for all its replicas. And a replica syncs before it lets a peer stop, for the case that nothing has been written at all.
The tester's run holds, also with no write during the hang.

**Test.** `TestAQuietShardIsLeftOutOfAHungDisk` failed before in both cases.

**Cost.** A stop waits for one sync of each peer. If that takes over 1.5 s, the peer is excluded, as it was already under load.

**Two tests were tightened** on the same tester's reading. `TestANodeWithARevisionThatTheVotersLostIsKeptOut` checks that the node keeps its machine, and
`TestLossesCountForThirtyTwoHeartbeats` pins what an earlier change to the test of lossy links had left out.
