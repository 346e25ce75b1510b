# A restore that drops readings splits a running machine

**Found by** the seeded world, with seed 1250, once its excuse was withdrawn.

**Showed as.** `lacuna restore --drop-readings` renamed the backup's machine to `NAME@START`.

**Cause.** The running agent had already written past terms that only the later backup has.

**Fix.** None yet. No reading is lost.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
