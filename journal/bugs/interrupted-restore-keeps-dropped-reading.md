# A repeated restore kept a reading that a reset had dropped

**Found by** a tester of restores at 46e8341a.

**Showed as.** Oldest first, the newer backup's restore was killed before its first write, and run again. A reading that a reset had dropped from a planned term counted, in a complete answer.

**Cause.** The first run had recorded its backup as the newest, so the second knew of no earlier one, and compared nothing.

**Fix.** A restore that has such terms to compare records its backup only after its readings (`backup/declare.go`, `backup/restore.go`).
It now does what an uninterrupted one does, so [that one's open case](oldest-first-keeps-dropped-reading.md) remains.

**Test.** `TestARepeatedRestoreRetractsWhatAnInterruptedOneHasNot` failed before.

**Not chosen.** Comparing every later term in each repeated restore would take what an operator has closed since for a contradiction.
