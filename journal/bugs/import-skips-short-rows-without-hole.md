# Skipped short rows left no hole

**Found by** an outside test of imports at 0db567d4.

**Showed as.** With `--short-rows skip`, a machine whose first rows were short began late: a complete 10 for 35.

**Cause.** The rows were dropped before anything saw their machine.

**Fix.** One whose machine and time are whole counts as a row without a value.

**Tests.** `TestAMachineHasASourceFromItsFirstRowOn`, in "the first rows are cut off".
