# Readings without a link counted under the old labels

**Found by** an audit of the known bugs at 0db567d4.

**Showed as.** A total of 11 was a complete 3.

**Cause.** The term began when the link was up, and readings go to the term of their time.

**Fix.** A source notes [from when it was described otherwise](../spool-remembers.md), and holds those readings until they have a place.

**Test.** `readings that were taken without a link wait under their own labels`, in `TestReadingsCountUnderTheLabelsWithWhichTheyWereTaken`. It failed before.
