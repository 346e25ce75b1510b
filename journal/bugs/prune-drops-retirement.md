# A prune removes the only night with a retirement

**Found by** a test of the fixes to backups, at fa1706c0. 0db567d4 has it too.

**Showed as** 10 to 74 for a complete 10, after old disks, `--trust-disk`, a night, a prune and a restore.

**Cause.** `listings.Lost` looks only for what makes answers surer than they were, and an end can be lifted without a trace.

**Fix.** It now counts the end of a machine's last term, and of that term's streams, if it had passed at the backup. Only ends that lie ahead are ever lifted. Take-backs count too.

**Test.** `TestALostRetirementOrTakeBackCounts`.
