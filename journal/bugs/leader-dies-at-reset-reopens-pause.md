# A pause reopened if the leader died as a reset took effect

**Found by** reading the fix for [stale writes after a reset](stale-write-after-reset-reopens-pause.md), and then shown on processes.

**How it showed.** A stream had a pause, and a reading ahead in a later epoch. Its machine was reset while one node was frozen, and the leader was killed as soon as the third listed the new term.
The frozen node took the next reading, and a complete minute had 40 missing.

**Cause.** The epoch that keeps such a reading out was saved after the commit, by a leader that could be gone.

**Fix.** Where facts contradict an End fact, that epoch is saved before the commit (`keeper/reset.go`).

**Weighed.** The next leader could save it from a list in the inventory. But of three nodes, the stale one must wake before there is a next leader, and its write comes first.

**Test.** `TestAResetKeepsFactsFromBeyondItsEnds` demanded the epoch after the commit. It demands it before, and failed without the fix. The script failed at its one run before, and passed three of three after.

**Cost.** An epoch cannot be lifted. If the leader dies between it and the commit, the earlier epoch of a stream that has facts ahead is refused from that end on, and not only from those facts on, until the
reset is repeated. With such an epoch written by hand, a reset gave the same terms and answers as without.

**Limit.** By reading, a stale write that arrives in the moment between the leader's look at the facts and that epoch still lies beyond the end.
