# An expression waited for a hole before its window

**Found by** an outside test of questions at 0db567d4.

**Showed as** `timeout` from `eval --wait`, where `query` said `given_up` at once.

**Cause.** A wait had one reach for all its parts, and that of an expression was the widest.

**Fix.** Each question that a try asks brings its own reach.

**Test.** `TestAWindowDoesNotWaitForAGapBeforeIt`. It fails at 0db567d4.
