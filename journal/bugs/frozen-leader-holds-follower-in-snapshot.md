# A frozen leader held a follower inside a snapshot

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** The leader froze while it sent a snapshot. No other was elected for 40 s.

**Cause:** The library copies a snapshot from the connection in its main loop, which also casts the votes.

**Fix:** The transport receives a snapshot whole before the library sees it.

**Tests:** `TestAFollowerGoesOnWhileASnapshotHangs` failed with the fix taken out.
