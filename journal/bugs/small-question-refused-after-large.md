# A small question was refused for the memory of an earlier large one

**Found by** an outside test of questions at f8b9c46.

**How it showed.** After some peaks of a source with a period of 1 s, a year's peak of 365 readings got 413, "needs at least 259 MiB".

**Cause.** Curves come from one pool. A day of one step could get one of 11 MB, and the question held it and was charged for it.

**Fix.** A curve that a track keeps is first copied to memory that fits, if it has over twice what it needs.

**Test.** `TestASmallQuestionIsNotChargedForALargeOnesMemory` got the 413 without the fix.

**Cost.** Where large and small peaks alternate, the large ones allocate again.
