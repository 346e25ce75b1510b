# A declaration was refused, and took effect

**Found by** a checker of recorded requests under faults, at f8b9c46.

**Showed as.** The leader died during a new term's last commit. The repeat came just after the term's `since`, and got 409 `backdated`.
The next leader then committed the first copy.

**Cause.** The asked node refused on its own snapshot, while the first copy lay in Raft's log alone.

**Fix.** Before it says `backdated`, or refuses anything while an intent is open, the node sends an empty declaration through the leader's
queue, and judges again. Whatever was ahead of that is then in the inventory, or never will be. Passing the declaration itself on would
have skipped the checks of starts that are too far ahead, which only the asked node makes.

**Cost.** Such a refusal takes a round trip to the leader, and is 503 while there is none.

**Test.** `TestARepeatIsNotRefusedWhileTheFirstCopyIsUndecided`. Without the fix the repeat gets `backdated`.
