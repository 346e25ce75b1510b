# After a restore, a dead machine was retired at its start

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** A machine had died before its metric's horizon. In the restored archive, `retire --at last` ended it at its start. A total was a complete 10 for 30, and an older backup's readings were refused.

**Cause.** The restore wrote no fact from before the backup's horizon, so the source seemed never to have spoken.

**Fix.** The mark at which its last tail begins is restored wherever the archive keeps that time. The expired readings become a gap.

**Test.** `TestASourceThatDiedBeforeItsNamesHorizonIsSilentFromThen`.
