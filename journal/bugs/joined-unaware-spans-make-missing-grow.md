# Spans that are joined make `missing` grow

**Ended:** a term now [doubts all its time or none](../shortened-holds.md).

**Found by** a tester of the fixes to holds, at b750d412. 3c7cd51 has it too.

**How it showed.** Under a shortened hold, a producer that gives its hold left 300 gaps between true pauses. One write without a hold filled them. `missing` went from 300 to 308,
and 44 complete buckets turned incomplete. With 250 gaps, none did. The bounds hold the truth.

**Cause.** A stream keeps 256 `unaware` spans, since every node holds the inventory in memory. Beyond that the nearest are joined, and the pauses between them are doubted too.

**No fix was built.** With a bounded list, the 257th gap leaves three choices: refuse the readings, which released producers would drop; trust their pauses, which can be wrong; or doubt more.
Of "never wrong" and "counts never go back", the first wins. A higher limit only moves the place. A mark on each stored fact would end it, and needs [a new format](plain-write-turns-complete-past-incomplete.md).

**Test.** The script of this name is expected to fail.
