# A prune removed the night that a repair had made

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** A nightly backup began during a repair. Both and the prune succeeded, and no whole night was left.

**Cause.** The nightly one built on the damaged night, and counted as the last. A prune looked only at sizes.

**Fix.** A root names the damaged objects that it has replaced, and no later night takes one over. A backup that finds at its end that another has finished with other knowledge writes one more night. A prune reads all that the replacing night adds, so a damaged night replaces no whole one.

**Tests.** `TestARepairOutlastsABackupBesideIt` and `TestADamagedNightReplacesNoWholeOne`.
