# An old spool takes a lost part for ended

**Found by** seed 600026.

**Showed as.** A relay with `ends_after` was put back on an old copy of its spool, between two parts of one sum. It stored 28 for 56.

**Cause.** The lost spool had acknowledged one part. The old one counted that series' silence from when its copy was made, and took the silence for an end.
The scrape was not older than the spool's new start, so the doubt about earlier scrapes did not cover it.

**Fix.** For a book that is older than its spool's start as a copy, silence counts only from the end of the time in doubt. A sum within that time which would rest on silence waits, and `--whole-before` stores it.
Counting from later was not enough alone: a series that never came back would still have left that one sum too low. A new spool and a plain restart have no such book, so they wait no longer than before.

**Test.** The list of this name, and two stories that begin with `rollBackWithinASum`.
