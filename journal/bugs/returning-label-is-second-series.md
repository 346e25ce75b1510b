# A copied series counted twice where its label came back

**Found by** a test of the last mends, at 687d4b27.

**Showed as** an exact 5,940 for 3,270. 0db567d4 has it too.

**Cause.** Probably that each stretch is a target of its own, and only neighbours are joined.

**Fix.** None has been tried yet.

**Test.** `e2e/known/scripts/history/returning-label-is-second-series.py`, which is expected to fail.
