# A kept reading was given up at its first conflict

**Found by** the seeded world, once other changes had shifted the order of an old list.

**Showed as.** A reading that a lost archive had acknowledged stayed a hole, though the spool had it.

**Cause.** Its epoch began before the last reading of the backup, so the archive refused the run. Unsent readings are then sent again one by one, but kept ones were not.

**Fix.** Each reading of such a run is sent once more, in an epoch of its own.

**Test.** The list `renumbered-readings-cross-midnight` failed without it, on one order of goroutines.
