# Python's `certain=True` kept possible rows

**Found by** an outside test of expressions and alerts at f8b9c46.

**Showed as.** A range with `certain=True` had `possible` rows whose bounds were NaN.

**Cause.** The API keeps such a point's presence and blanks its figures, and the frame dropped only absent rows.

**Fix.** The frame drops them too, as the command does.

**Test.** `test_expressions` in `python/tests`, run by `TestPythonClient`. It fails at f8b9c46.
