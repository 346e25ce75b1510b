# Two silent targets passed for two machines

**Found by** an outside test of the page at 0db567d4.

**Showed as** two equal rows, also in `lacuna availability`.

**Cause.** Neither printed the target that the API gives.

**Fix.** Both do.

**Test.** `TestPageInUse`, in the part "what a click or a download keeps". It fails at 0db567d4. So does `TestSilentTargetsOfOneMachineAreToldApart`.
