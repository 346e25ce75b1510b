# A write that missed a reset still reopened a pause

Scripts: `leader-dies-at-reset-reopens-pause`, `write-during-reset-reopens-pause` and `stale-write-into-gap-reopens-pause`. The first was **found by** reading the fix for
[stale writes after a reset](stale-write-after-reset-reopens-pause.md), and then shown on processes. A tester of that fix found the others.

**How it showed.** A stream had a pause with a mark through it. Its machine was reset, and its next true reading was saved beyond the end. A complete minute then had 40 missing, for good.
That took a leader that died as the reset took effect, or a write in the moment in which the leader worked it out, or a stale node and an end that lay in a gap.

**Cause.** Readers hide such a reading, and the pause that leads up to it, which may rest on it alone. End facts and an epoch at the end were to keep it out, but could come too late or be contradicted.

**Fix.** The ended stream keeps how far its facts reached at the reset (`Stream.Vouched`), and readers hide no pause before that (`view/life.go`). So it does not matter what is saved beyond the end.
A replica takes the time from its own inventory, so no request has changed. The epoch at the end is gone.

**What went wrong first.** I saved that epoch before the commit. That cured the first script in three runs of three, but neither of the others' causes, and an interrupted reset left an epoch that could not be lifted.

**Tests.** `TestAPauseThatAResetFoundStaysBesideAHiddenReading` and `TestAResetKeepsFactsFromBeyondItsEnds` each failed without their part. The second used to demand the epoch. It forbids it, and demands
the time. The three scripts pass, and so does the earlier one. The second held for 365 resets, where the tester saw it fail by the 61st.

**Cost.** One more field in a stream of the inventory, which only a reset sets, and so only once all nodes are upgraded.
