# One target's retention hid the series of others

**Found by** a test of the clients at 0db567d4.

**Showed as** an empty `/api/v1/series` for a day that another target still kept.

**Cause.** A list began at the latest horizon of any selected target, since a plan refuses an earlier start.

**Fix.** A list may begin earlier, and each replica takes each source from its own horizon.

**Test.** `TestAListTakesEachTargetFromItsOwnHorizon`. It fails at 0db567d4.
