# A copy of a stream hid lost samples

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** With its first hours deleted from the old archive, a stream began late. The total was a complete 10 for 30.

**Cause.** Only an `up` of 0 moved a stream's start back. No scrape before its first sample was counted.

**Fix.** Those scrapes are judged. The stream begins after the last whole one, and earlier short ones get a tail.

**Tests.** `TestAllThatACopySeesIsCovered`, in `first-samples-are-lost`, `all-samples-are-lost`, `stream-begins-later`.
