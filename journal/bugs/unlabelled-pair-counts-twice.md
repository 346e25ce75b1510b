# An HA pair without a replica label counts twice

**Showed as** a complete 16 for 8, from two real servers that differ in `monitor`, and from a copy of both.

**Cause.** Any two `up` series that differed in a label were two targets.

**Fix.** Both count only [with a proof](../two-senders.md). Otherwise the second is a hole, and a copy stops.

**Test.** `TestDoubles`, `TestSiblings` and `TestTotalsHoldWhateverLabelsClash`.
