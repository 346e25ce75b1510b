# A label named `constructor` stopped a download

**Found by** an outside test of the page at 0db567d4.

**Showed as** no file.

**Cause.** A series without that label gave JavaScript's own property.

**Fix.** Only a series' own labels are read.

**Test.** `TestPageInUse`, in the part "what a click or a download keeps". It fails at 0db567d4.
