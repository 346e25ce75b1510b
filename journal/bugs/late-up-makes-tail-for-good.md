# A twin's late `up` made a tail for good

**Found by** a test of the relay's new record and clock, before their release (`late-up-makes-tail-for-good`).

**Showed as.** A target for the metric, all tail.

**Cause.** Its samples were judged by the other twin's scrapes.

**Tried, and undone.** A series with another replica label was not. But [a rule's series can have one](rule-with-own-replica-label-is-absent.md), and then got no hole. The bug is open.

**Test.** `a twin's series whose up is late count for no other, and make no tail`, in `TestEvidence`, whose second half is expected to fail.
