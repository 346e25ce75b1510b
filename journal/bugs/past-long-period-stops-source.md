# A long period that was over still stopped a source

**Found by** a tester of the spool's terms at 6d1184cb. It is a regression of [following every term](planned-terms-change-period-now.md): 3c7cd51 and
f8b9c46 are right.

**How it showed.** A machine had a period of 1 s, then of 5 min, and of 2 s since the day before. Its agent, with a new spool and its old `--period 1s`, took
no readings until the next multiple of 5 min. So did one whose link was down over both seams. A relay stored its samples, but left holes between them for up to
the long period.

**Cause.** A source that had numbered past several seams turned at each, and each turn rounded its next slot up to that term's period, though the term
was over. The end of the misnumbered span was taken from that slot too.

**Fix.** `expect` in `spool/seam.go` goes by the slot that the source had reached, and rounds it once, to the period of the term in which it lies.

**Test.** "a longer period that ended while it had no link costs no later slot", in the agent's `TestTerms`. Without the fix, 3 readings of 9 were stored.
The test that such a backlog starts no dispute now fails if the listing does, where it had skipped its check.

**What went wrong on the way.** The test first had the third term return to the first one's period. A spool cannot tell then that it passed the second
at the wrong period, with or without this fix. Its mark through that term was refused as a conflict, and the spool did not drain within the test's minute.

**Cost.** None.
