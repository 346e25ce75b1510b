# An idle relay forgets the flags that it had

**Found by** fresh seeds of the seeded world, such as 940063.

**Showed as** a backlog that counted under the former label, after `flag-label` and `stop` at one instant.

**That was the world's fault.** It kills such a relay before it has opened its spool, and still takes the label for true. With `wait 1ms` between the two, the list passes.
The world now lets a relay open its spool before it is killed, and a second reader agrees. Seed 940063 then ends with a needless hole: an administrator has begun a term before the relay could, so its label gets a stand-in.

**The true bug** takes two changes with no sample in between. The spool keeps only the date of its present flags, so the backlog from between counts under the label from before both.

**Fix** (`spool/missedflags.go`). The spool keeps its last 64 sites and labels with their dates. When a source is first used after a start, it gets a spell for each that began after its last slot, before that of the present flags.
A dead machine is not used, and so gets no term. If the flags are put back, the present spell begins at their date, and not at an older sample.

**What failed.**

1. A spell with the first sample of each one's time. With three queues, the term for the present flags began before those samples came.
2. Spells from the slot of each change. Another source of the machine had a saved reading there, so the spell got a stand-in.

**Test.** `idle-relay-forgets-when-its-flags-changed.list` and `idle-relay-gets-its-label-back.list`.
