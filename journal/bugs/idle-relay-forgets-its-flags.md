# An idle relay forgets the flags that it had (open)

**Found by** fresh seeds of the seeded world, such as 940063.

**Showed as** a backlog that counted under the former label, after `flag-label` and `stop` at one instant.

**That was the world's fault.** It kills such a relay before it has opened its spool, and still takes the label for true. With `wait 1ms` between the two, the list passes.
A `synctest.Wait` before the kill mends that list too. It was not kept, since the other seeds were not run with it. With it and the first try below, seed 940063 failed with a needless hole.

**The true bug** takes two changes with no sample in between. The spool keeps only the date of its present flags, so the backlog from between counts under the label from before both.

**Fix.** None yet. Both tries kept the last 64 sites and labels with their dates in the spool's state, and were undone.

1. A source got a spell with its first sample of each one's time. That mended the list. But the answer stayed wrong with three queues or three changes, and a write token left a needless hole.
   Probably the term for the present flags began before those samples came.
2. A live source got a spell for each that it had yet to reach, before that of the present flags. This was not finished, and never ran. It is the next thing to try.

**A lead.** If the flags are put back while an older spell waits, `noteSpells` seems to begin the present one at a sample from before the change.

**Test.** `idle-relay-forgets-when-its-flags-changed.list`, which now has the two changes, and is expected to fail.
