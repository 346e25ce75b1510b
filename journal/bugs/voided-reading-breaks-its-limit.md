# A voided reading still breaks its limit

**Found by** the list of known issues at 0db567d4.

**Showed as.** Holes of that source have no upper bound, though the reading beyond it no longer counts.

**Cause.** A replica keeps one least and one greatest value for each source, and the inventory remembers them once they expire. Neither has a time, so no void can be applied to them.

**Still open.** Each question could read all unvoided days of such a source, but that does not help once the reading has expired. A full fix needs the span of the outliers in the store's index and in the inventory.
A third way is for the void to record the greatest value that it excuses. But a later reading under that value and over the limit would then go unseen, and bounds would be wrong, unless each write first noted its breach in the inventory, as scrapes do.
None was built. Bounds stay true meanwhile, and a new term has its limits again.

**Test.** `TestOpenAVoidedReadingStillBreaksItsLimit` is expected to fail.
