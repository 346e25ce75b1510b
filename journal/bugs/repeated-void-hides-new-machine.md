# A repeated void hid a new machine

**Found by** an outside reading of the code behind the promises at 0db567d4.

**Showed as.** A copy of a void came after another matching machine was declared. The total was a complete 3 for 10.

**Cause.** Each copy was matched anew.

**Fix.** A void whose id stands returns its entries. The node passes on the version by which it planned, and the leader refuses a plan that another copy has overtaken.

**Tests.** `TestALateCopyOfAVoidHidesNoOtherMachine`.
