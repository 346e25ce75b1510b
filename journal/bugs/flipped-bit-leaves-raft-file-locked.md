# A flipped bit in Raft's file kept a node from starting

**Found by** a second reading of the tests that shrink unless asked. It ran `TestFlippedBitCostsEntriesButNeverChangesOne` with `LACUNA_EVERY_BIT`.

**How it showed.** Opening the stores failed with "timeout", where the folder should have been set aside. A search found such bits in the free list's header
and in the first key of a leaf. The 40 random bits of the short test include none. It was seen in the package, not on a running node, and concerns only the file in bbolt's format.

**Cause.** bbolt panics at those bits while it opens the file, with its lock held. Since d716203 a folder gets a second try before it counts as damaged. That try waited for the first one's lock, and took it for another process's.

**Fix.** After such a panic, `openBolt` unlocks and closes the file. Its mapping stays until the process ends.

**Test.** `TestDamageThatStopsTheOpeningLeavesNoLock`, which failed with that error before.
With the fix, every bit of the long test passes. It was run in eight parts, on a file system in memory.
