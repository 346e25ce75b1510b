# Slow clocks let a machine begin in answered time

**Found by** an outside test of clocks at 0db567d4.

**Showed as.** Two clocks were a minute slow, or one was 10 s slow and only two nodes had returned from an outage. A plain
declaration turned a complete 5 into 5 to 14.

**Cause.** Default starts came from the steady time, which follows most clocks. Readings from a producer with a right clock
made answers complete beyond it.

**Fix.** If a member's clock and a reading both show a later time, starts go after it, and the members hear of that before
the reading is saved. Either witness alone would let one fast clock, or one site, put off every start.

**Test.** `TestNothingBeginsBeforeATimeThatAClockAndAReadingHaveShown`.

**Tried, and cost.** If every clock in sight is slow, the readings look like those of a fast producer, and nothing changes.
