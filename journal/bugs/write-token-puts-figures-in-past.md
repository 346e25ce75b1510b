# A write token put figures into a settled past

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** A new name, declared as term 2 with `start` and `waiting` yesterday and limits of 1000 to 1000, sent one
present reading with yesterday's epoch and a high number. Yesterday's complete 16 became 1016 to 1016, with 2,880 readings
certainly absent.

**Cause.** `waiting` moves a source's start back, and an epoch may lie before a seam. So the gap from that epoch lay within
the source's life, and counted as a gap.

**Fix.** A gap that begins before the time from which the source takes readings is a tail in every answer, until an
administrator admits that time. Nothing stored changes, so an archive that has such a gap is mended by the upgrade. Cached
totals and summaries record that time.

**Test.** `TestAWriteTokenPutsNoFiguresIntoThePast`, with `waiting` declared before the write and after it. It fails without
the fix.

**Tried, and cost.** Refusing the epoch at ingest misses the second order, and would refuse a producer whose epoch began just
before its term. Treating the waiting time as retracted would stop `machines close` from closing it.

**A bug in the first fix.** It only set the gap's count to 0, so the census took the gap's numbers for stored readings, and a
pause after it could pass for regular. A test of the spool met the first. The tail keeps the numbering at its end, and a window
that begins before that end is counted from the store. `TestTheNumbersOfADoubtedGapAreNotTakenForReadings` fails without that.
