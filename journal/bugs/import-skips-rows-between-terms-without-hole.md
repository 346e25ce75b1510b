# An import skipped rows between two terms without a hole

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** A complete 0 for 20, with status 0.

**Cause.** Any row before the first term at `--site` passed for another site's, which has a tail.

**Fix.** A row that lies in no term stops the import.

**Test.** `rows between the terms of two sites`, in `TestAMachineHasASourceFromItsFirstRowOn`.
