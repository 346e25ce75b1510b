# A doubted pause counted as time that may fill

**Found by** the developers, before 0db567d4.

**Showed as** a `may_fill` of 75% in the availability report, after a hold was shortened.

**Cause.** The time in holes comes from a level, which takes doubted pauses for holes. The time that is given up came from listed holes, which lack them.

**Fix.** In a group with such doubts, all time in holes that is in no listed one counts as given up.

**Test.** `TestADoubtedPauseIsNoTimeThatMayFill`, which fails without the fix.
