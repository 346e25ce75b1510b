# A restore doubled an added metric

**Found by** an outside test of copy and import at a3e1e79a. It was in no release.

**Showed as** a complete 20 for 10, after an older backup was restored, a copy repeated, and a newer backup restored.

**Cause.** An addition is named after the copy's `--to`, so the same metric went into two. Only the copy had kept additions apart, by the listing that it saw.

**Fix.** Questions are planned on a catalog in which an addition leaves out what one with a later time gives. A refusal would have stopped the restore, and lost what only the backup's addition has.

**Cost.** A hole of the later addition stays one, even if the other has that time.

**Test.** `TestAdditionsThatOverlapCountOnce`.
