# Clocks that are set back cut range queries short

**Found by** the seeded test of whole nodes with only the `clock` fault, at about 2d39398, in seeds 16, 44 and 45.

**How it showed.** "17 steps are left out, and the first of them was due long ago". Each time, the node that was asked
had a clock 72 hours behind, the other clocks had jumped too, and the range lay about 72 hours back. The checker
did not fault the steps that were given.

**Cause.** While the time is in doubt, `Keeper.Now` gives the node's own clock. A range query leaves out the uncertain steps
at its end whose readings are not due by that time. With a clock that is behind, those steps are in the true past.

With all three clocks an hour back, f8b9c46 left out 21 of 30 steps, and called them not yet due.

**Fix.** A range goes by the later of the steady time and the node's clock, `Keeper.Later`. The default time of questions is as before.

**Not chosen.** The later time for instants too. Where clocks that were ahead have just been set right, an alert's query would no longer move back to a settled instant, and "below" alerts would fire.

**Cost.** In that state, until the correction is believed, a range keeps its last steps, with wide bounds.

**Test.** `TestClocksThatAreSetBackCutNoRangeShort` got 11 steps of 31 without it. The script that showed the bug holds.
