# One fast machine made another begin late

**Found by** an outside test of the fixes that followed d8c128c0.

**Showed as.** A machine that was declared over plain HTTP began four minutes late, and a complete answer lacked it.

**Cause.** [The fix for slow clocks](slow-clocks-reopen-past.md) took a node and an agent on one fast machine for two witnesses.

**Fix.** Such a start moves only as far as a range that was asked about. It stays open where the fast machine asks too.

**Test.** `TestAMachineBeginsAtTheTrueTime`, and `TestKnownIssueOfAFastMachineThatPassesForTheRightOne` for the rest.

**Since replaced.** The guesses and their tests are deleted: [no range is complete before it has ended](slow-nodes-call-the-future-complete.md).
