# Two changes of labels within one period left a hole

**Found by** the seeded world, after a prompt change had ceased to begin late.

**Showed as.** One slot went to a stand-in.

**Cause.** The second term had to begin after the first, and so missed their common slot.

**Fix.** The first term is left empty, and the streams resume from that slot.

**Test.** The list of this name in `internal/lab/chaos/testdata`.
