# A node with a full disk held up every move

**Found by:** An outside test of founding, membership and disk errors at f8b9c46.

**How it showed:** A newcomer's disk was full, and a dead node's 36 replicas were never copied to the three that had room.

**Cause:** A move waits for the best taker, and a learner was given up only if it fell silent.

**Fix:** Nodes report a disk that is full or fails writes, and are passed over. So is one that has copied nothing for
`--replace-after`, and at least 30 s. A voter whose log cannot be written gives its vote to a node that has room.

**Tests:** `TestAnUnfitNodeHoldsUpNoMove`, `TestAVoterWhoseLogFailsGivesUpItsVote` and
`TestANodeThatCopiesNothingIsPassedOver` failed with the fix taken out.
