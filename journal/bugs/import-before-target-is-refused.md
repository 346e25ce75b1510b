# History from before a target could not be imported

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** It "would count twice".

**Cause.** Only tails at other sites were ended before a target.

**Fix.** Every new stream is.

**Test.** `history before a target`, in `TestAMachineHasASourceFromItsFirstRowOn`.
