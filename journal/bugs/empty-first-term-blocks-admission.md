# Readings could never be admitted after an empty first term

**Found by** the seeded world, with seed 930951 at a3e1e79a.

**Showed as.** A new relay with a write token got other labels in its first slot. `lacuna machines admit` then always left one machine out, with a conflict.

**Cause.** The first term ended where its readings began to wait, which is before its start. The second had to move back to there, and no term could begin before that start.

**Fix.** A first term that ends before its start counts as having begun at that end.

**Test.** `TestReadingsAreAdmittedPastAFirstTermThatEndedWhereTheyBegin`. Twelve short lists of our own missed the race.
