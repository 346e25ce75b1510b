# A new label reached back over an exporter's downtime

**Found by** an outside test of the mends for passed labels, which had caused it.

**Showed as.** An exporter was down for ten minutes, and returned with another value. The old value's total was complete without it in that time.

**Cause.** The term began at the stale marker, though `up` had shown the old value since.

**Fix.** It does so only if no series has.

**Test.** `TestWhereAPassedLabelsTermBegins`.
