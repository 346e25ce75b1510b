# The released backup dropped doubted pauses

**Found by** a tester of the fixes to writes, at 25c83aa.

**How it showed.** f8b9c46's `lacuna backup` of upgraded nodes succeeded. Restored, a range of 2 to 50 was a complete 2, for a true 8.

**Cause.** That program drops the fields of a listing that it does not know, and a node could not tell it from a newer one.

**Fix.** The client adds `listing=2` to `Accept`. Without it, binary readings to the end of time are refused for a source that has a former hold or `no_hold`.
Of the released commands only backup and restore ask so, and agents, imports and JSON clients are served as before. A former hold alone is enough, since the restored
archive would trust the next plain write.

The other new fields, by reading: without `feeder` agents doubt their rivals, and without `identities` a restore has what it has of any earlier backup. Neither is refused.

**Test.** `TestABackupThatWouldDropAHoldsPastIsRefused` failed before.

**Cost.** Backups of such an archive need the new program.
