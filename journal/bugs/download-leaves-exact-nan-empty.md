# An exact NaN was downloaded as inexact

**Found by** an outside test of the page at 0db567d4.

**Showed as** an empty value for 0/0.

**Cause.** NaN also stands for no exact value.

**Fix.** The page uses the rule of the command: a certain point whose bounds are NaN is exact.

**Test.** `TestPageInUse`, in the part "what a click or a download keeps". It fails at 0db567d4.
