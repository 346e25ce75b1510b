# Declarations kept full disks from being freed

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** `declarations-use-up-the-reserve` and `large-declaration-then-full-disks`: after a large declaration, on full
disks or just before they filled, no leader could commit a shorter retention.

**Cause:** bbolt writes a whole leaf anew for each entry, so a large one was copied for every later one. And any entry could
borrow the reserve.

**Fix:** Once feature set 2 is on, Raft's log is a file that is only appended to, so an entry takes its own size. The leader
refuses declarations while most voters report full disks.

**Tests:** `TestFullDisksTakeAShorterRetentionButNoDeclaration` failed with the refusal taken out.
`TestASmallEntryNeedsLittleRoomAfterALargeOne` and three more tests cover the new file.

**Notes:** The new file first had a name of its own. Keeping `raft.db`, and telling the formats by their first bytes, makes the
change one rename. A write takes one sync instead of two.
