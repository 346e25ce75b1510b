# A void made a rule's time jump

**Found by** an outside test of the fixes that followed d8c128c0.

**Showed as.** The instant that a rule judges jumped when its slowest source was voided.

**Cause.** The lag came from the sources that count, and a void takes one out of those at once.

**Fix.** It comes from the declared ones.

**Test.** `TestNoDeclarationMakesARulesTimeJump`.
