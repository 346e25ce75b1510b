# A restore left out the readings that another epoch overlapped

**Found by** the seeded world, and by an outside test of restores, which saw 20 readings stay a hole behind a rolled-back producer.

**Showed as.** A relay with a new spool saved one twin's sample in a slot. The second backup had the other twin's, two seconds earlier.
That reading was in no archive any more, every restore failed, and no prune could ever let the night go.

**Cause.** Epochs may not overlap, so the archive refuses all of the backup's readings from the new epoch on. The restore gave them up.

**Fix.** A refused reading is written in an epoch of its own, which succeeds wherever the archive has a tail. If its slot has another reading, only one
of the two can count, and both were acknowledged. So the backup's is set aside, as a spool would do, and a prune finds it there. That is no error if the
backup is of this history and the times differ. Marks that conflict are now restated at the very end, since a target's scrapes come after its marks.

**Dropped.** Having a new spool wait for the vouch does not help one that writes before the first restore.

**Tests.** `TestReadingsBeyondAnotherEpochFillItsTail`, `TestAReadingWhoseSlotHasAnotherIsSetAside`, and the list of the same name as this page. The world's check
demanded both twins' readings in one slot, which no archive can hold. It now takes the restored one from among those set aside, if its twin counts.
