# An old spool takes a lost part for ended

**Found by** seed 600026.

**Showed as.** A relay with `ends_after` was put back on an old copy of its spool, between two parts of one sum. It stored 28 for 56.

**Cause.** By the log, and not traced in the code: the lost spool had acknowledged one part. The old one saw that series silent since its copy was made, and took the silence for an end.

**Fix.** None yet. Silence in the time that a spool has missed should account for nothing.

**Test.** The list of this name in `testdata/open`.
