# The machine for unnamed series had one machine's limits

**Found by** an audit of the known bugs at 0db567d4.

**Showed as.** Bounds of 8 to 72, for 158.

**Cause.** It was declared like any other.

**Fix.** It keeps only the limits that hold for a sum of any number, and one that is declared already is widened. It still counts as one machine, which is open.

**Test.** `TestTheUnnamedMachineHasOnlyLimitsThatHoldForAnyNumber` failed before.
