# Labels at a full quota went to a stand-in

**Found by** seeds 9100067 and 9100662 of the seeded world.

**Showed as** totals that stayed incomplete for good, after a relay's labels had changed at a full quota.

**Causes and fixes.**

| cause | fix |
|---|---|
| A change that was refused got a stand-in if another change followed it. But the quota refuses the stand-in too, and by the time that it had room, so had the term | A change that is refused at a quota waits |
| Each source dates the change by its own samples, and the term begins at the earliest. While the term was refused, a source with a later date, or with only backlog, saved a reading in its first slot | Once one source has dated a change, the others hold their readings back from there |
| A new source's date did not count as the machine's, so the others could take one that was 20 s later | It does, if the machine was declared under other flags |

**Wrong guess.** That only sources with a backlog lacked the date. It was a sum, whose first transaction had readings on both sides of the change.

**Test.** `labels-refused-twice-get-a-stand-in.list` and `backlog-takes-a-slot-from-a-new-label.list`.
