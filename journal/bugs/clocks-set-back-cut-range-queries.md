# Clocks that are set back cut range queries short

Open. Nothing is lost. The reply counts the steps that it lacks, but gives a false reason.

**Found by** the seeded test of whole nodes with only the `clock` fault, at about 2d39398, in seeds 16, 44 and 45.

**How it showed.** "17 steps are left out, and the first of them was due long ago". Each time, the node that was asked
had a clock 72 hours behind, the other clocks had jumped too, and the range lay about 72 hours back. The checker
did not fault the steps that were given.

**Cause.** While the time is in doubt, `Keeper.Now` gives the node's own clock. A range query leaves out the uncertain steps
at its end whose readings are not due by that time. With a clock that is behind, those steps are in the true past.

**Test.** `requests/clocks-set-back-cut-range-queries.py` sets all three clocks back by an hour. In one run each, f8b9c46,
d48dd04 and d7d7dc1 left out 21 of 30 steps. Without the jump, none was left out.

**No fix was tried**, for lack of time. The later of the steady time and the node's clock would keep these steps. But
`Keeper.Now` also sets the default time of every question, and where clocks that were ahead have been set right, it
would put that in the future until the jump is believed. The likely remedy uses the later time only for deciding what is due.
The checker is right, and is unchanged.
