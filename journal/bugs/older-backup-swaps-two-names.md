# Two machines swapped `NAME` and `NAME@START`

**Found by** seed 6002 of the whole system.

**Showed as.** An older backup was restored, and then one in which its machine has the alias, beside another of that name.

**Cause.** The known machine kept the name that it had in the archive, so the other got an alias.

**Fix.** The known machine is renamed as in the newer backup. Only an end fences out writes under the old name, so one that runs is retired, renamed, and goes on in a new term.
If its agent or relay has connected, it keeps the name, and the restore says so: that producer would send its kept readings to the other machine too.

**Tests.** `TestAnOlderBackupSwapsNoNames`, `TestAnOlderBackupSwapsNoNamesOfMachinesThatRun`, and the list of the same name.
