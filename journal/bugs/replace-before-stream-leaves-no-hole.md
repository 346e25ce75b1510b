# A replacement before its stream left no hole

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** Between the last replaced row and the beginning of the stream, the total was a complete 10 for 30.

**Cause.** Only the replacement was declared, and that ends.

**Fix.** One check after planning gives the metric itself a source from the first row on, in every term.

**Tests.** `TestAMachineHasASourceFromItsFirstRowOn`, in "a replacement before its stream".
