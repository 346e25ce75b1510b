# A machine that is declared otherwise does not get its kept readings

**Found by** an outside test of [an earlier fix](redeclared-machine-passes-for-namesake.md).

**Showed as.** The archive was lost with no backup, and the machine declared by hand with other labels. Its acknowledged readings were not sent again, and their label's total was complete without them.

**Cause.** Only unsent readings get a stand-in there, since a backup may yet bring the others. The spool does not learn that none will come.

**Fix** (`spool/redeclared.go`). All the remembered time before the new declaration and its history gets a stand-in. The kept readings go there, and the rest is a hole.

That alone made readings count twice, in two ways:

| case | mend |
|---|---|
| A restore has brought the machine as `NAME@START` already | The spool looks that name up, and then gives only unsent readings a stand-in |
| Such a restore comes afterwards. The spool has retracted the time only under `NAME` | The restore retracts from the stand-in the time of the readings that it brings (`backup/standins.go`). That covers the stand-ins of lost terms too |

**Rejected.** Waiting for the vouch, which says that no backup will come. Totals would be wrong from the vouch until the spool had noticed it.

**Cost.** Totals with both names stay incomplete, as beside any stand-in. If a backup comes after all, the stand-in is a hole beside it until it is voided.
Kept readings from after the new declaration's start were still not sent, which was [a loss too](kept-readings-stay-out-after-a-declaration.md).

**Test.** `TestKeptReadingsOfAMachineThatIsDeclaredOtherwiseCountOnce`. It replaces the expected failure. Without the restore's part, a late backup counted two slots twice.
