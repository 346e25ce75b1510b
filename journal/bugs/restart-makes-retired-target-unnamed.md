# A restart made a dead target unnamed

**Found by** a tester of the fixes to producers (`restart-makes-retired-target-unnamed`). f8b9c46 did not have it.

**Showed as.** With a `--machine-label` that `up` lacks, a dead target's machine was retired and the relay restarted. `unnamed@SITE`
became a tail, and returned each time that it was retired.

**Cause.** Which machine a target's series had named was kept only in memory.

**Fix.** The relay reads it back from each source's memo when it starts (`targets.resume`).

**Test.** `a target's machine is known after a restart`, in the relay's `TestStories`. It failed before.

**Limits.** A new spool has no memo, and one of f8b9c46 has no targets. A target that is dead by then keeps `unnamed@SITE` a tail until it
is taken off the sender's list. I kept that: if a retirement of `unnamed@SITE` stuck, the next such target would leave no hole.
