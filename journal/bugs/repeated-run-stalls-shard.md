# Copies of one reading took quadratic time

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** A write of 40 readings, each 25,000 times, took 25 s, and another site on the shard waited.

**Cause.** A replica compared each fact with every open one that it overlaps. Copies are no rivals, so all stayed open.

**Fix.** Open facts agree with each other. So once a run agrees with an open run that begins no later, those that end no
later than that one are passed over, and if that covers it, all are. This serves runs that only overlap, and copies in
several requests, too.

**Test.** `TestCopiesOfAFactAreNotAllComparedWithEachOther` counts comparisons, and fails without the fix.
`TestOpenFactsAgreeWithComparingEveryPair` shows that no verdict changed.

**Tried, and cost.** Copies of a mark are still compared with each other, within one wave of a
write.
