# One sample kept the old value of a passed label

**Found by** a test of the last mends, at 687d4b27.

**Showed as** a complete 168 for 160.

**Cause.** A term is the whole machine's, and cannot begin in a slot in which another stream has a reading under the old labels.

**Fix.** That sample goes to [a stand-in](../passed-labels.md) with its own labels. The slot stays incomplete.

**Test.** `TestTotalsByPassedLabelsHoldWhatWasScraped`.
