# A bare selector and `last_over_time` shared one scan

**Found by** an outside test of questions at 0db567d4.

**Showed as** an exact 45 for 60 under `lookback_delta=5m`.

**Cause.** `plan.question` listed the fields that count, and `looksBack` was not among them.

**Fix.** It now clears the fields that do not count, and prints the rest. A new field is in the key unless somebody takes it out.

**Test.** `TestALookbackIsNoWindowOfTheSameLength`. It fails at 0db567d4.
