# An older backup undoes a take-back (open)

**Found by** a tester of the operator's tools.

**Shows as.** A retraction is backed up, and then taken back. After that backup is restored, the time is a tail again. The answer is wider, and never wrong, and `take_back` can be repeated.

**Cause.** A restore only adds spans, so that backups give the same in any order.

**Why it is open.** An archive that lacks a backup's retraction may have had it taken back, or may have gone back to an earlier state. In the second case, leaving it out would make false
readings complete. Telling the two apart takes a record of each take-back in the inventory, the listing and the backup's format. That was not built.

**Tried, and failed.** I had a restore into the backup's own cluster leave retractions out. The script then held. But in a cluster whose nodes were all put back on copies from before a
retraction, the restored day was a complete 8 where it must be unknown. That trades a wide answer for a wrong one.
