# A passed label changed two minutes late

**Found by** a review of the first mends for changed labels, and the seeded world.

**Showed as.** After a sender gave a machine's series another value, complete totals had its readings under the old one for 2 minutes and 4 intervals.

**Cause.** A machine's series may disagree, so a value stayed until none had shown it for that long. The term then began at the next reading.

**Fix.** The relay remembers what each series has shown. If one that had the value shows another, that is a change and no disagreement, and the term begins at that sample. The first version still failed one run in five: a declaration that was under way asked for the new labels from now. It leaves a machine with a spell alone now.

**Test.** `TestAPassedLabelChangesWithItsFirstSample`, and the list of this name.

**Later.** If another label changed too, the series was new, and passed for one that disagrees. [A new design](../passed-labels.md) ended that. `TestAPassedLabelChangesTogetherWithAnother` shows it.
