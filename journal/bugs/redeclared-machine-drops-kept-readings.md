# A machine that is declared otherwise does not get its kept readings

**Found by** an outside test of [an earlier fix](redeclared-machine-passes-for-namesake.md).

**Showed as.** The archive was lost with no backup, and the machine declared by hand with other labels. Its acknowledged readings were not sent again, and their label's total was complete without them.

**Cause.** Only unsent readings get a stand-in there, since a backup may yet bring the others. The spool does not learn that none will come.

**Fix.** None yet; there was no time to try.

**Test.** `TestOpenKeptReadingsAreNotSentToAMachineThatIsDeclaredOtherwise`, which is expected to fail.
