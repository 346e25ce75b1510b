# A filter hid a match of many to one

**Found by** an outside test of questions at 0db567d4.

**Showed as** 200 for `jobs > on (site) quota` while at most one machine passed. Prometheus refuses it.

**Cause.** Equal results were looked for only after the filter.

**Fix.** `checkManySide` looks at the operands, also for `group_left` with a label that makes two series equal.

**Test.** `TestAFilterDoesNotHideAMatchOfManyToOne`. It fails at 0db567d4.
