# A file's last row shuts out the next file (open)

**Found by** an outside test of the importer at 63b5a04f.

**Showed as** a complete maximum of 1 for 100. The next file was refused, since its first row was a second early or followed a day of 23 hours.

**Cause.** An import calls the time after its last row complete.

**Fix.** None was finished.

**Test.** It has no expected failure yet.
