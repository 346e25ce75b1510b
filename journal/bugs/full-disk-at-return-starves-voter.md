# A full disk left a voter without entries, or with a broken snapshot

**Found by:** A tester of the core at f8b9c46.

**How it showed:** `full-disk-at-return-starves-voter`: a deposed leader returned with a full disk, and never took an entry again.
`failed-snapshot-keeps-the-room`: a snapshot that did not fit left its folder behind for good.

**Cause:** The library deletes a conflicting suffix, fails to store the new entries, and keeps its old last index. It also returns
from a cancelled snapshot before it removes the folder.

**Fix:** Both came with [the fix for the second snapshot](raft-panics-after-second-snapshot.md): the library is started again when
it remembers more than the log has. Each snapshot, and each start, sweeps all other folders away.

**Tests:** `TestASnapshotReplacesALongerLogOfAnotherTerm` covers the restart, and `TestUnfinishedSnapshotsAreRemoved` the sweep.

**Notes:** The second script waits to see the unfinished folder, which is now gone too soon for that.
