# Two true marks made `missing` grow

**Found by** an outside test of disks at 0db567d4.

**Showed as** a `missing` of 60 after 10, for a source with an `interval` whose times jitter by a millisecond across its edges.

**Cause.** Counts took each reading to lie within its own interval. A gap with one early reading had more readings than intervals, and was counted by its slots. The 10 was wrong too, since that range could have held 11.

**Fix.** An interval's reading may lie in the slot before it. So a hole that reaches an interval's last slot counts the next interval too, and never more than its slots.

**Part stays open:** a range counts one such reading, however many holes it has. Counting one for each hole was built first, and is never too low. But an imported file's holes all end at such an edge, so one with every other value empty had 8 missing for 4.
Two attempts to tell those apart by the readings stored between holes each let `missing` grow. The timeline does not keep whether a hole ends at a reading or at a mark.

**Tests.** `TestMarksInAGapOfJitteringTimesMakeNoCountGrow`, and `TestAmendedCountsNeverGrowAndCoverWhatIsAbsent`, which now draws such times. Both fail without the fix.
