# A change of permissions cost all kept readings

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** After `chmod -R`, a restart and a restore, 8 saved readings were gone.

**Cause.** The stamp's status had changed, so the spool passed for a copy, which kept nothing.

**Fix.** A stamp with the same inode and birth leaves them trusted. A real copy keeps them too, and trusts them once it has listed its machines in an archive that has lost nothing.

**Test.** `readings from before a change of permissions`, in `TestARestoreGetsBackWhatCameAfterItsBackup`. It failed before.
