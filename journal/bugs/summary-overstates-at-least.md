# A summary counted a reading as certainly absent that may lie after the range

**Found by** an outside test of questions at f8b9c46.

**How it showed.** An hourly `over` question with `detail=summary` that ended inside the slot of a lost reading had `at_least` 1.
With `detail=sources` it had 0.

**Cause.** `cutsSlots` looked at the grid's beginning and step, and not at its end, so the last cell's gaps were taken as certain.

**Fix.** It looks at the end too. Such a question counts its sources one by one if its last cell has a gap.

**Test.** `TestASummaryThatEndsInsideALostReadingsSlot`.
