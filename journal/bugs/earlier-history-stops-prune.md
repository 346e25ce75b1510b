# A prune kept a night for a pause that never was

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** A stream without readings got an earlier history, and the night before was kept for good.

**Cause.** The proof took the beginning of a silent source for the end of its facts.

**Fix.** A source that is all tail reaches nowhere.

**Test.** `TestAnEarlierHistoryIsNoLostPause`.
