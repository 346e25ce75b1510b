# A pattern of names got the targets of another

**Found by** an outside test of questions at 0db567d4.

**Showed as** an exact 0 for 540, once anybody had asked for `{__name__=~"node_.*"}`.

**Cause.** A slice kept its targets under the metric of the filter. That is empty for every selector of several names, though their candidates differ.

**Fix.** A filter with candidates neither reads nor fills that memo.

**Test.** `TestEachPatternOfNamesFindsItsOwnTargets` and `TestNoReplyDependsOnWhatWasAskedBefore`. Both fail at 0db567d4.
