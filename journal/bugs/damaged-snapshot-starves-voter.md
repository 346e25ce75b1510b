# A damaged Raft snapshot was sent, or blocked a voter

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** `damaged-snapshot-starves-voter`: with one bit flipped in the leader's snapshot, a rebuilt node never got a
log, and the next loss stopped declarations. `flipped-snapshot-size-stops-another-node`: with one flipped in its size, the rebuilt
node could not start again.

**Cause:** A snapshot was checked only at a start, and only by the library's checksum, which does not cover the size.

**Fix:** The store keeps the description in memory, checks the records whenever it reads or saves a snapshot, and takes the size
from them. If the file fails, the ledger stands in and the file is written afresh. Unfinished snapshots are removed.

**Tests:** `TestADamagedSnapshotIsNeverSent` failed with the fix taken out.

**Notes:** A snapshot is held in memory once more while it is sent or received.
