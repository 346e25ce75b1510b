# A backup from before a reset brought back what that had dropped

Also `oldest-first-undoes-reset`, of which a part is **open**.

**Found by** a tester of the operator's tools.

**Showed as.** Readings that a wrong clock had stamped were a complete 50 again. Where the reset had moved the machine's start, the true machine was also
retired and renamed. With the oldest backup first, the false readings stood in any time after the newer backup.

**Cause.** A machine is known by its name and start, so one with a moved start passed for another. And where a newer term did not fit, the time under
the machine's name was retracted only up to that backup, although the older one had readings beyond it.

**Fix** (`backup/reset.go`). A machine whose start lay ahead of its backup is the archive's namesake, if that is of the same archive and starts between the two.
Only its facts from before the backup are restored. With the oldest first, the retraction reaches 10 minutes past the older backup, which is as far as a fact
can have lain ahead. Readings that a reset has dropped no longer count as expired in the restore's report.

**Wrong turn.** I first lengthened every such retraction. By reading, that would have cost a producer that had come back up to 10 minutes of true readings. It takes
the sign of a reset: a moved start, or a term that changes nothing.

**Tests.** `TestAnOlderBackupUndoesNoResetOfAStart` and `TestANewerBackupRetractsWhatItsResetHasDropped` failed before.

**Still open.** With the oldest first, the machine is split into `NAME` and `NAME@START`, and the slots of the dropped readings stay unknown and take no
true ones. To end the term as a reset does would hide all its later facts, and a restore cannot tell those of a producer that has come back from the false ones. I did
not build that. The newest backup first gives one machine.

**Tried, and failed.** I had every restore leave out the facts that lie over 5 s after its backup began, so that the older backup brings nothing false. The script then held. But of
a producer whose clock was 20 s ahead and that was never reset, 7 of 20 saved readings were restored. A slow clock at the backup's host would do the same to all. That trades a wide answer for lost readings.
