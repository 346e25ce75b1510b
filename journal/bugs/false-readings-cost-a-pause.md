# False readings of an older backup cost a relay one pause

**Found by** the seeded world, with seed 930396 at a3e1e79a.

**Showed as.** The operator restored an older backup with false readings, and started over with the newer one. All true readings were stored, but one slot between two of them stayed a tail.

**Cause.** As far as we can tell from the code: the archive in between refused a reading, which then went into an epoch of its own. The spool keeps it under those numbers, which no longer say that nothing was taken just before it.

In 4 of 30 schedules the list ends earlier. The restore with `--drop-readings` splits the machine, and readings that the relay had sent again lie under both names. Their time is retracted under one, so they count once. The list allows for that ending, and not for a reading that counts twice.

**Fix.** None yet. The spool would have to keep the numbers that were refused too.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
