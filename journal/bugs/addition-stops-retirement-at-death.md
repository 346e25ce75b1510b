# An addition held up a retirement at a given time

**Found by** an outside test of this round's mends to copy and import. It was in no release.

**Showed as.** A refusal.

**Cause.** Only `--at last` allowed for additions.

**Fix.** Any time after the machine was last heard of does.

**Test.** `TestAnAdditionHoldsUpNoRetirement`.
