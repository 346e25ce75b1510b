# A backlog under earlier labels left no hole

**Found by** an outside test of backlogs at a3e1e79a, and the random test of passed labels.

**Showed as** a complete 1 for 11, after a target's newest scrapes had come first.

**Cause.** Labels got an outlet only if they were later than its own, or had been seen to precede them. Others waited for an hour, and were set aside.

**Fix.** Any earlier labels get it. Their scrapes go to a stand-in, unless their term has the same. Totals stay incomplete there.

**Test.** `TestABacklogCountsUnderLabelsThatItsTargetHasNoMore`.
