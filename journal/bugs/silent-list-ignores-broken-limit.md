# The silent list gave a finite figure for a machine that made a bound infinite

**Found by** reading, in an outside test of expressions at f8b9c46.

**How it showed.** `upper_falls` was 53 for a dead machine whose limit of 64 a reading had broken. That was true as a least figure, but hid which machine to retire.

**Cause.** It took the declared limits.

**Fix.** It takes those that still hold, by the values that the inventory remembers. A limit that has only just been broken counts a moment later.

**Test.** `TestASilentMachineThatBrokeALimitIsNamedAsMakingTheBoundInfinite` failed before.
