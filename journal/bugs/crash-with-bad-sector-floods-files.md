# An unopened shard made its node checkpoint without end

**Found by** a tester of the fixes to the cluster, at bd0d587. A regression from f8b9c46.

**How it showed.** A node crashed under load, and started with one manifest unreadable. It then made a log segment every 1.5 s, and a day file in each sound shard: 1,552 after 70 s.

**Cause.** The unopened shard could not flush the facts that the log had repeated to it. So each checkpoint failed, and was tried again whole.

**Fix.** Such a replica keeps those facts as log records. A checkpoint appends them to the new segment, once all other shards are flushed, and then drops the old
segments. They do not count towards the next checkpoint. The records are of the usual kind, and name batches of their own. Repeating the original records would have been
simpler, but a crash in the middle would leave an old state or vote as the last word. Only retrying less often would have left the log growing.

**Test.** `TestTheLogIsDroppedBesideAnUnopenedStoreAndKeepsItsHead` failed before. In the tester's run, made while a manifest was still never given up, the node has 2 segments and 142 day files, like its peers.

**Cost.** While a shard is unopened, its head is in memory twice, and is written once for each checkpoint.
