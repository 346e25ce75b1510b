# An agent's downtime before a longer period was a pause

**Found by** a tester of producers at 3c7cd51. It is a regression: f8b9c46 is right.

**How it showed.** An agent was stopped for three slots of 4 s, and started with `--period 20s` just before the seam. The downtime was a complete 0
for a machine that ran 7 jobs.

**Cause.** An agent that has skipped no reading closes the old term with a mark through the seam. Since it learns the hold before each reading, it judged
that by the new pace, in which the old slots were less than one step.

**Fix.** It goes by the shorter of that pace and the hold before the seam (`agent/absence.go`). The downtime is a tail.

**Test.** "downtime before the seam to a longer period is no pause", in the agent's `TestTerms`. Without the fix the level was [0..0].

**Cost.** None.
