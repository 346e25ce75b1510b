# A day at 1 ms could not be flushed

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** Three sources with a period of 1 ms sent a day. All was acknowledged, and all three nodes of 2 GiB then died
in the flush, and again at the next start.

**Cause.** A flush held a source's whole day as floats twice, 1.4 GB for each, and eight shards flush at once. A merge and a
salvage unpacked whole days too.

**Fix.** A source with over a million readings in a day is read five minutes at a time. One pass gives the page writer its
numbers and times, and a second supplies the values block by block. The format is the same.

**Test.** `TestADenseDayIsFlushedAndMergedInPieces`. It fails without the fix.

**Tried, and cost.** Cutting such a day into several files was considered, but merges would then have to know not to join
them. A dense day is decoded twice when it is merged. Uneven times are still held for the whole day, at 8 bytes a reading.

**A second cause.** The outside test then passed, but nodes that f8b9c46 had killed this way still died at their start with the
new program. A replay of the log kept the decoded readings of every batch until its end, 2 GB for 3 MB of log. Each batch's
buffer is given back once it is applied. `TestAReplayHoldsTheReadingsOfOneBatchAtATime` fails without that. The three nodes then
started within 760 MiB each, with all 258 million readings.
