# A write token's first readings counted under the old labels

**Found by** a review of the first mends for changed labels.

**Showed as.** With the link up, readings of up to 10 seconds after a change were in complete totals of the old site or labels.

**Cause.** The spool let a prompt change take effect late, to spare operators `lacuna machines admit`.

**Fix.** That rule is deleted. The old term ends at the change, and the readings wait under the new labels. It costs an admission after each change at a relay with a write token.

**Test.** `TestReadingsCountUnderTheLabelsWithWhichTheyWereTaken`, "a reading that is taken before its term can begin waits to be admitted".
