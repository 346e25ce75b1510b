# A new site wakes no wait (open)

**Found by** the seeded world at 63b5a04f, with seed 940521.

**Showed as.** A wait with a tolerance of 150% ran to its limit, though the readings of a new site had made it good enough. Its answer was right.

**Cause,** from reading the code: `subject.outdated` looks only at the slices of the last try, so sources in another slice are not noticed.

**Fix.** None has been tried. It must not wake every wait at every declaration.

**Test.** The list of this name in `internal/lab/chaos/testdata/open`, which is expected to fail.
