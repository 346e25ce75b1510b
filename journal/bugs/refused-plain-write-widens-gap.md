# A fact without a hold widened a gap that it did not change

Scripts: `refused-plain-write-widens-gap` and `plain-mark-widens-gap-of-next-epoch`. **Found by** a tester of c6320b7, which caused both.

**How it showed.** Under a shortened hold, a producer that states its hold had left a gap of 2 readings. A write without a hold was refused as a conflict,
and `missing` was 59. A plain mark that closed the epoch before the gap made it 60.

**Cause.** The node declared every hole near a fact's time `unaware`, before any replica had judged the fact. For a mark that meant the slots on both sides.

**Fix.** The node sends the facts themselves when it asks for holes. The replica checks them as it does for a vote, and leaves out repeats and conflicts
(`ingest/unaware.go`). A conflict with an end still counts as news, since the end may yet be removed. A mark touches only the slot before it, and none if its
epoch begins with it. Comparing epochs and numbers with the holes alone would have been a second copy of the check, and blind to a run that overlaps saved readings with other values.

**Test.** `TestAFactWithoutAHoldWidensNoGapThatItLeavesAsItIs` failed before in all six cases. The tester's checker was extended to three metrics in one write, three more
terms, repeats and conflicts without a hold, and an older backup that is restored last. It passed 164 seeds, 30 of them under kills and pauses.

**What was left.** A fact that was news at the look can still be refused, if a rival is saved first. Declaring its hole [has since ceased to widen it](plain-fact-widens-gap-of-another.md).

**Cost.** Facts without a hold whose time is not doubted yet travel to a replica twice, and are checked once more.
