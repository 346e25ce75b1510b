# New labels were dropped before a planned retirement

**Found by** an outside test of the mends for changed labels.

**Showed as.** After `machines retire --at` a later time, an agent's new label had a complete 0 for 8.

**Cause.** The spool took any end for one that had passed, and left the labels to the return.

**Fix.** No term can begin before an end, so the time up to it goes to a stand-in. Totals with both names are incomplete until then.

**Test.** `TestReadingsCountUnderTheLabelsWithWhichTheyWereTaken`, "labels that change before a planned end get a stand-in".
