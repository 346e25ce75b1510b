# How many series a hole hid depended on the range

**Found by** a test of the fixes to answers, at ab7575e5.

**Showed as** bounds of 2 to 5 at one instant, and of 2 to 7 at the same instant of a range. Both held. 0db567d4 has it too.

**Cause.** A window's holes took the greatest `max_series` of all the terms in the range.

**Fix.** Each takes that of its own term.

**Test.** `TestAHoleHidesAsManySeriesAsItsOwnTermAllows`, which fails without the fix.
