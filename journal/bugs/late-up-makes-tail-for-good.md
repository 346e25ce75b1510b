# A twin's late `up` made a tail for good

**Found by** a test of the relay's new record and clock, before their release.

**Showed as.** A target for the metric, all tail.

**Cause.** Its samples were judged by the other twin's scrapes, and taken for a rule's.

**Fix.** A stray with other labels than the known `up`, of a metric that the exporter's scrapes have, gets a minute for its own `up`. To exempt every series with another replica label was tried first, and undone: [a rule's series can have one](rule-with-own-replica-label-is-absent.md).

**Test.** `a twin's series whose up is late count for no other, and make no tail`, in `TestEvidence`.
