# A second restore answered for the time after its backup

**Found by** a tester of the fixes to backup and restore, at 70716c4. It was so at f8b9c46 too.

**Showed as.** A standby got Monday's backup and later Tuesday's. The time between Tuesday's backup and its restore was complete
without a machine that had been declared then, although nobody had vouched.

**Cause.** Only a history's first backup made all time up to its restore unconfirmed. A later one added only the span that it covered.

**Fix.** So does every backup that ends later than those restored before it.

**Cost.** After each newer backup, a standby refuses questions about all earlier time until somebody vouches again.

**Test.** `TestANewerBackupLeavesAllTimeUpToItsRestoreInDoubt`, which fails without the fix.
