# A twin's late `up` made a tail for good

**Found by** a test of the relay's new record and clock, before their release (`late-up-makes-tail-for-good`).

**Showed as.** A target for the metric, all tail.

**Cause.** Its samples were judged by the other twin's scrapes.

**Fix.** A series with another replica label is not.

**Test.** `a twin's series whose up is late count for no other, and make no tail`, in `TestEvidence`.
