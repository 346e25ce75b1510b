# An import cuts a file at its comma, though spaces part its columns (open)

**Found by** an outside test of the importer at 63b5a04f.

**Showed as** the value 1, 18 hours late, for the row `10:01:00 -18,1`.

**Cause.** The comma is preferred as a separator if every row has one.

**Fix.** None was finished.

**Test.** It has no expected failure yet.
