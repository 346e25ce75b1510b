# A machine that was declared again passed for a namesake

**Found by** reading `spool/loss.go`. I repeated it on the real programs.

**Showed as.** An archive was lost with no backup of a machine, and an administrator declared that with `gpu=b` before its agent was back. The backlog from `gpu=a` was a complete 8 under `b`,
and a complete 0 under `a`. In tests, lost terms and an administrator's retractions were not declared again either.

**Cause.** The spool compared its remembered listing only with one of the same start. But it sent its readings to the other all the same.

**Fix** (`spool/redeclared.go`). Whatever machine the spool feeds is compared. If that was declared otherwise than it was, the declaration stands from its start on, and
unsent readings from before go to a stand-in. Retractions come again either way.

**Test.** `TestAMachineThatIsDeclaredWithAnotherStartIsNoNamesake`. Eight of its ten cases failed without the fix.

**Cost.** Totals that have both the machine and its stand-in stay incomplete in that time, as beside any stand-in.

**A regression.** The list `renumbered-readings-cross-midnight` then got a needless stand-in, and once lacked a reading. A remembered first term that was empty passed for the listed one. It no longer does.
