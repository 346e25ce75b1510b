# Two machines swapped `NAME` and `NAME@START`

**Found by** seed 6002 of the whole system.

**Showed as.** An older backup was restored, and then one in which its machine has the alias, beside another of that name.

**Cause.** The known machine kept the name that it had in the archive, so the other got an alias.

**Fix.** The known machine is renamed as in the newer backup. **This stays open if it is not retired.** A producer may be writing to it, and would send its kept readings again to the machine that takes the name, so that they count twice.

**Tests.** `TestAnOlderBackupSwapsNoNames`, and the list of the same name. `TestOpenAnOlderBackupSwapsTheNameOfAMachineThatIsNotRetired` shows the rest.
