# A repeated retraction undid its take-back

**Found by** an outside reading of the code behind the promises at 0db567d4.

**Showed as.** A complete 8 became 5.33 to 26.67 again.

**Cause.** A correction was dated when it arrived.

**Fix.** What says again something that was taken back gets 409, unless its `seen` is fresh. That covers spans, limits, intervals and given-up time. Without `seen` it covers only spans, since agents declare their limits so.

**Tests.** `TestALateCopyUndoesNoTakeBack`.
