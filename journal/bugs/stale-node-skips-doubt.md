# A node that had missed a change saved pauses without doubting them

Scripts: `stale-node-skips-doubt-after-take-back` and `stale-node-misses-former-hold` (fixed), and `stale-node-dies-before-it-doubts` (what is left).

**Found by** a tester of the fixes to holds, at b750d412, on a lead from another tester's reading. 3c7cd51 has it too.

**How it showed.** A node was paused while an administrator took a stream's `unaware` spans back, or declared its `former_hold`. It then got an 8 every ten minutes, without a hold.
The level was a complete 0.8, for 8.

**Cause.** The node judged by its own inventory whether the write needed a declaration. The fence after the save compared only ends and sites.

**A wrong guess.** Comparing the spans in that fence too cannot work. The write would be resolved again, but its facts are repeats by then, and repeats declare nothing.

**Fix.** A write without a hold, for a stream whose hold is known to be shortened, is now resolved behind the inventory's barrier. That closes the first case before anything is saved.
In the second, the node has no sign until the replicas report a newer revision. It then declares all that those facts could claim, holes or not, before it acknowledges them (`doubtSaved`).
That can doubt earlier pauses of their epoch, which is the lesser fault.

**Tests.** `TestAWriteWithoutAHoldDoesNotRelyOnSpansThatWereTakenBack` and `TestAWriteWithoutAHoldIsDoubtedByANodeThatHadMissedTheFormerHold` failed before. Both scripts hold.

**Open.** The second fix comes after the save. If the node dies in between, the producer's retry is a repeat, and the pauses stay trusted: 4, 36 and 4 of 40 machines in three runs, and none without the kill.
Only the replicas could refuse in time, and a fact does not tell them that its producer stated no hold. That needs a new format between nodes, which I did not build.
A barrier for every write without a hold would do too, at the price of a round trip for each write of every released agent. I did not try that.

**Cost.** One shared barrier for a write without a hold under a shortened hold. Such a write gets 503 at a node that reaches no shard's majority, where it could not have been saved either.
