# A reversed replacement could not be imported again after a new term

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** A conflict.

**Cause.** The same rows name the same stream, which outlasted its term.

**Fix.** A name whose replacement was reversed is passed over. The rows are then stored again.

**Test.** `a replacement again, after its reversal and a term`, in `TestAMachineHasASourceFromItsFirstRowOn`.
