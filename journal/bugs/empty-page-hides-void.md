# "No data" gave false reasons for voided time

**Found by** an outside test of the page at 0db567d4.

**Showed as** three reasons, none of them the void.

**Cause.** The early return left out warnings and corrections. The other path named only those of the first metric.

**Fix.** Both paths share every answer's notes.

**Test.** `TestPageInUse`, in the part "what a click or a download keeps". It fails at 0db567d4.
