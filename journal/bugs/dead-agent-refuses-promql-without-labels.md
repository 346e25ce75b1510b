# After a restore, one dead agent had expressions refused that use no label

**Found by** an outside test of the fixes that followed d8c128c0.

**Showed as.** 422 for `count(x > 1)`.

**Cause.** Its inner question has a row for each machine, with all its labels, which were [in doubt](early-vouch-lacks-labels.md).

**Fix.** The expression as a whole decides whether it goes by labels.

**Test.** `TestPromQLWaitsForAnUnheardMachineOnlyIfItGoesByLabels`.
