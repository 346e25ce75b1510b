# A restart gave a machine another job's label

**Found by** an outside test of [the mend for late passed labels](passed-label-changes-late.md), which had caused it.

**Showed as.** Two jobs disagreed on a passed label. After a restart of the relay, the first to be scraped won, and the old value's total was a complete 0.

**Cause.** The relay forgot which series had shown the value, so it took any other for a change.

**Fix.** It stores up to eight of them for each label. That also lets a label go at once over a restart.

**Test.** `TestSeriesThatDisagreeChangeNoPassedLabel`.
