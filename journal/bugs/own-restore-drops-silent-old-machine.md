# A restore took a lost machine for an expired one

**Found by** an outside test of backups and recovery, at 0db567d4.

**Showed as.** After old disks, a machine that had started before the horizon was left out. A total of 10 to 74 was a complete 10.

**Cause.** Whatever the backup's own archive lacked was taken to have expired.

**Fix.** That holds only if the archive has had no break since the backup. Otherwise the machine is declared again, and named. After a mere reboot of all nodes, one that had really expired must then be retired again.

**Tests.** `TestAMachineThatOldDisksLackIsNotTakenForExpired`.
