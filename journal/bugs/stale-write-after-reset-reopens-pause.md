# A write through a stale node reopened a pause before a reset

**Found by** a tester of the cluster under faults, at d48dd04. It came with the reset that keeps the past.

**How it showed.** A stream had a pause, with a mark through it. Its machine was reset while one node was frozen. The next true reading went to that node, and the past minute went
from complete to 40 missing, for good.

**Cause.** A reset saved no End facts, so the stale node saved the reading in the ended term before it learned of the next. Readers hide such a fact, and the pause that leads up to it, which may
rest on it alone. Here it rested on a mark too, which the timeline no longer showed.

**Fix.** The leader saves the End facts that nothing contradicts, as for any term (`keeper/reset.go`). That cured the script, but not a copy of it in which the paused stream itself has the reading
ahead, in a later epoch. So where an End fact fails, the leader begins an empty epoch at the end, once the reset is committed. The stale node's reading then conflicts, and is sent to the next term.

**Weighed.** Keeping in each stream how far its facts reached would need a new field in the inventory, and in each request for pages.

**Test.** `TestAResetKeepsFactsFromBeyondItsEnds` failed before. The script and that copy each passed three runs of three.

**Cost and limit.** A reset takes one more change of the inventory, and up to two writes. The epoch left three ways open, so it was [replaced by the field that had been weighed](leader-dies-at-reset-reopens-pause.md).
