# A share beside a very wide limit was exactly 1

**Found by** an outside test of expressions and alerts at f8b9c46.

**Showed as.** `a / (a + b)` was exactly 1 for a true 0.2, where `a` had a hole and a `max` of 2^63.

**Cause.** `b` was recovered as `(a + b) - a`, which rounds to 0 at the upper bound.

**Fix.** The operator takes `a` and `b`, and the sum is never evaluated as a series. That also saves one pass.

**Test.** `TestAShareKeepsItsRestBesideAWideLimit`. It fails at f8b9c46.
