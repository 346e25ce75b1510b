# A copy panicked when the archive failed a read

**Found by** the seeded world, with seed 932655 at cf6de0c7.

**Showed as.** With two nodes down, `lacuna copy` ended in a nil dereference, and not with the archive's error.

**Cause.** It looked for the end of a window's gaps before it looked at the error of reading them.

**Fix.** It looks at the error first.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
