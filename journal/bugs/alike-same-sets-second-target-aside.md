# Two spellings of a machine in one job shared a target

**Found by** an outside test of the relay at a3e1e79a.

**Showed as.** Under `--alike same`, half of the scrapes were set aside, and terms began again and again.

**Cause.** Only plain streams told the relay of a spelling. Two targets so each took `target/JOB` under their own name, and the spool then joined those.

**Fix.** A target that is stored tells it too. One that has only the parts of a sum gets its machine's name when its first part comes, since a probe that feeds nothing must not join two machines.

**Test.** `TestTwoSpellingsOfAMachineInOneJobAreTwoTargets`, whose three cases failed without it.
