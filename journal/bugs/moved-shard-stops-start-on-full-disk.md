# A shard that had moved away stopped a start on a full disk

**Found by:** A tester of the core at f8b9c46.

**How it showed:** Nodes exited with `no space left on device` for a shard that they no longer held.

**Cause:** The log keeps a deleted shard's records until a checkpoint, and the start began a store for it.

**Fix:** On a full disk, a start passes over a shard whose records hold no vote and vouch for no fact.

**Tests:** `TestAFullDiskStartsWithRecordsOfAShardThatHasMoved` failed with the fix taken out.
