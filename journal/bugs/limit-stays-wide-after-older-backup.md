# Open: a limit stays wide if the older backup comes first

**Found by** reading the rules of the merge.

**Showed as.** A limit that was taken back from 1000 to 64 was 1000 after both restores. Answers are wider, and not wrong.

**Cause.** A merge takes the wider limit.

**Fix.** A merge repeats a take-back that is new to the archive, if only restores have made the term. At first that proved nothing, since a spool that finds a limit wide
enough declares none. But a spool now [says that it has connected](early-vouch-lacks-labels.md), which amends the term. A widening has no date, so an amended term keeps the wider limit, and the restore names it.

**Test.** `TestALimitIsTakenBackAgainUnlessSomebodyHasWidenedIt`.
