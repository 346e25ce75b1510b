# The second of two passed labels changed late

**Found by** an outside test of the mends for passed labels.

**Showed as.** Two labels of two jobs changed in one request. One kept its old value, with a complete 2 for 0.

**Cause.** Its change was compared with the time of the other label's, and passed for a late twin's.

**Fix.** Samples are gone through in order of time, and each label has its own time of change.

**Test.** `TestPassedLabelsOfSamplesThatComeOutOfTurn`, "after another label's later change".
