# Readings from before a source's start were returned without their holes

**Found by** seed 26 of the seeded test of whole nodes, once, while resets were being added to it.

**How it showed.** A request for readings was held up for three seconds. Meanwhile an import moved the source's history back, and wrote 40 readings there. The answer
had those readings, and no hole for the ten minutes after them. The next answer had that tail.

**Cause.** The answer named the inventory from before the import, so its holes were cut to the old start. Its readings were not.

**Fix.** `readPage` reads each source from its planned start. Test: `TestAPageHasNoReadingFromBeforeThePlannedStart`, which failed before. The seed was not replayed: it
does not fix the load.

**Cost.** A source that starts within the range is counted by itself, and not with its batch. That was not measured.

**Aggregated answers** had the same race, which was found by reading. In `TestAnAnswerCountsNoReadingFromBeforeThePlannedStart` they counted six such readings, and a
level had a `stored` of -4,294,967,290. So `Reader.Confine` now hides them for every kind of question, in place of the page's own rule. It looks at readings only if a source
starts within the range and its holes do not cover the time before.
