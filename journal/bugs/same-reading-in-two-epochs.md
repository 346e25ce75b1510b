# A restore reported a conflict for a reading that the archive had

**Found by** seed 6162 of the whole system.

**Showed as.** A relay on a rolled-back spool saved a backup's reading again, in a new epoch. Every restore of that backup then failed.

**Cause.** The archive refuses a reading whose epoch or number differs, even if its time and value are the same.

**Fix.** The restore looks up the readings that were refused as conflicts, and counts those as saved that the archive has. Such a stream's marks
have other numbers too, so one conflicts only if the archive has a reading in its pause.

**Tests.** `TestAReadingThatTheArchiveHasInAnotherEpochIsNoConflict`, and the list of the same name as this page.
