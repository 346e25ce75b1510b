# Raft panicked after a second snapshot

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** A rebuilt node's disk was full for 3 s. After the leader's next restart it died with `panic: log not found`.

**Cause:** The library cannot match the entry at a follower's own snapshot, so the leader sent that snapshot again. Installing it
emptied the log, but the library went on remembering the old last index.

**Fix:** The transport answers a snapshot that the node already holds, and takes from each append what the snapshot covers. If the
library still comes to remember more than the log has, it hears nothing more and is started again on the same stores. That also
covers a suffix that was deleted and not replaced.

**Tests:** `TestASnapshotThatComesAgainCostsNoEntry` and `TestASnapshotReplacesALongerLogOfAnotherTerm` each failed with its half
of the fix taken out.

**Notes:** hashicorp/raft 1.8.0 was compared with 1.7.2, and changes none of this. Feeding the library a made-up entry to shorten
its log was rejected: a failed install would leave that entry behind.
