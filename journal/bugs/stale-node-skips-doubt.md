# A node that had missed a change saved pauses without doubting them

Scripts: `stale-node-skips-doubt-after-take-back` and `stale-node-misses-former-hold` (fixed), and `stale-node-dies-before-it-doubts` (what is left).

**Found by** a tester of the fixes to holds, at b750d412, on a lead from another tester's reading. 3c7cd51 has it too.

**How it showed.** A node was paused while an administrator took a stream's `unaware` spans back, or declared its `former_hold`. It then got an 8 every ten minutes, without a hold.
The level was a complete 0.8, for 8.

**Cause.** The node judged by its own inventory whether the write needed a declaration. The fence after the save compared only ends and sites.

**A wrong guess.** Comparing the spans in that fence too cannot work. The write would be resolved again, but its facts are repeats by then, and repeats declare nothing.

**Fix.** A write without a hold, for a stream whose hold is known to be shortened, is now resolved behind a barrier of one of its shards. That closes the first case before anything is saved.
In the second, the node has no sign until the replicas report a newer revision. It then declares all that those facts could claim, holes or not, before it acknowledges them (`doubtSaved`).
That doubts the earlier pauses of their epoch too.

**What the next tester found.** My first version took the inventory's own barrier. With one node dead and one hung, that refused 84 of 90 such writes for sound shards
(`TestAWriteWithoutAHoldNeedsOnlyItsOwnShardOnceItsTimeIsDoubted` failed); with the shard's barrier none of 443 fails. And no node need be stale for `doubtSaved`: any write that is under way during the declaration
has its epoch doubted, in 3 to 5 of 10 tries (`former-hold-beside-writes-doubts-the-past`, open, and new with this fix). The node cannot tell the two cases apart, or a repeat from news, and does not know where the reading before lies.
I kept the fix, since that answer is wide and the old one was wrong.

**Tests.** `TestAWriteWithoutAHoldDoesNotRelyOnSpansThatWereTakenBack` and `TestAWriteWithoutAHoldIsDoubtedByANodeThatHadMissedTheFormerHold` failed before. Both scripts hold.

**Left open then, and [ended since](../shortened-holds.md).** The second fix comes after the save. If the node dies in between, the producer's retry is a repeat, and the pauses stay trusted: 4, 36 and 4 of 40 machines in three runs, and none without the kill. A write that gets 503 at a cut-off node does the same (`cut-off-node-keeps-undoubted-pauses`).
Only the replicas could refuse in time, and a fact does not tell them that its producer stated no hold. That needs a new format between nodes, which I did not build.
A barrier for every write without a hold would do too, at the price of a round trip for each write of every released agent. I did not try that.

**Cost.** One barrier for each write without a hold under a shortened hold. If that shard has no majority, the write's facts for other shards are not saved either.
