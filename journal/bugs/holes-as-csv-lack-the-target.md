# Holes as CSV did not name their target

**Found by** an outside test of the commands.

**Showed as.** Two targets' holes looked like one machine's overlapping ones.

**Cause.** Only the table had been taught targets.

**Fix.** A last column, so that scripts which count columns go on working.

**Test.** `TestAnAdditionHoldsUpNoRetirement`.
