# An empty archive answers a take-in

**Found by** seed 600068.

**Showed as.** After a lost cluster was restored, a reading in a substitute stayed a hole for 83 seconds. Nothing was lost, and no answer was wrong.

**Cause.** The relay asked for the take-in while the new cluster was still empty, and that had nothing to take in. The relay asked again only after its next whole audit, which had backed off during the wait for the restore.

**Fix.** A spool also asks again as soon as it finds that the archive has gone back or been replaced.

**Test.** The list of this name.
