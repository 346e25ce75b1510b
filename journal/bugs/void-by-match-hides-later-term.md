# A void by site hid the machine's time at its next site

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** A complete 10 for 30, for good.

**Cause.** A void kept only its span, and the latest term has all the future.

**Fix.** A void without an end keeps its matchers for sites and labels, from the fourth set of features on. A new term that fails them reverses it and makes it again with an end. Changing the entry would not outlast a restore, which merges lists by union. Voids that were made before have no matchers, and go on.

**Test.** `TestAVoidBySiteEndsWhereItsMachineLeaves`.
