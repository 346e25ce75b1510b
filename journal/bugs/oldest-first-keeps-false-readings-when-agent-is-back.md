# An older backup brought a reset's readings back to a producer that had returned

**Found by** a tester of the fixes to the relay and the restore.

**Showed as.** Readings of 50 lay ahead, and a reset dropped them between two backups. The agent was back in the new cluster before the oldest was restored. It ran 10 jobs, and the total was 50 to 114.

**Cause.** The restore leaves out facts that lay ahead only if the archive has their term and has ended it. An agent brings back only its latest term, so they went into that. And a start that
a reset had moved was recognised only in the backup's own archive, or from a newer backup.

**Fix** (`backup/reset.go`). Any later term ends the backup's. A namesake at the same site is the machine after its reset, if it starts between the backup and a start that lay up to 10 minutes ahead of that.

**Test.** `TestAProducerThatIsBackGetsNothingThatAResetHasDropped` failed before, for both kinds of reset.
