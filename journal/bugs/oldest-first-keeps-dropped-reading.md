# Oldest first, a dropped reading stays in a hole of the newer backup (open)

**Found by** reading, beside the fix of [oldest-first-retracts-live-readings](oldest-first-retracts-live-readings.md).

**Shows as.** A reset drops a reading from a planned term, and the next backup has a hole there. After that time has passed, both backups are restored, oldest first. The reading counts in a complete answer.

**Cause.** The archive does not remember whether a backup or a returned producer brought a reading, and such a reset leaves no trace in the listing.

**Tried.** Retracting whatever the newer backup lacks mended this, but cost true readings in restores without any reset, and was taken back.
A fix needs the inventory to remember the reset, which changes its format.

**Test.** `e2e/known/scripts/operator/oldest-first-keeps-dropped-reading.py` is expected to fail.
