# A late reading left a change a last digit outside its bounds

**Found by** a test of the core at d8c128c0.

**Showed as** an upper bound of 8.452631578947367 for `delta`, and then a value of 8.452631578947368. 0db567d4 has it too.

**Cause.** The bound was rounded three times, and the value once. Only the widest bounds, which rulings go by, allowed for that.

**Fix.** A stretched bound is shown at its widest, unless its arithmetic is exact.

**Test.** `TestALateSampleLeavesAChangeWithinTheBoundsThatWereShown`, which fails without the fix.
