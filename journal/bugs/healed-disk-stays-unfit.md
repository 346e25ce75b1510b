# A node whose disk worked again stayed unfit

**Found by:** A tester of the fixes to the cluster.

**How it showed:** The disk of a node without a vote failed its syncs for a while. The tester's script then kills a voter, and
expects that node to take over its vote and shards.

**Cause:** A node reports the error of the last write to its Raft log. One that reports an error gets no vote, and so never writes
there again.

**Fix:** A node with such an error that hears from no leader writes its log afresh from time to time, and success clears the error.

**Tests:** `TestANodeWithoutALeaderFindsThatItsDiskWorksAgain` failed before the fix.
