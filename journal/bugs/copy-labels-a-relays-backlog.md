# Copy labels a relay's backlog

**Found by** the seeded world, with seed 932043. It fails at a3e1e79a too.

**Showed as.** A relay that has never had a link gets another `--label`, and `lacuna copy` declares its machines with that first. The relay's backlog counted under the new label too.

**Cause.** A spool that has applied no flags only adds its labels to the listed ones, so that those of an administrator stay. Its first spell therefore seemed to fit the copy's term, which the admission then moved back.

**Fix.** If the machine was declared only after that spell began, the labels that later spells bring are no part of it. Those readings go to a stand-in with their own labels.

**Cost.** They are answered under the stand-in's name.

**Test.** The list of this name in `internal/lab/chaos/testdata`. It was an expected failure, and now passes under six schedules. We have not run the case on the real programs.
