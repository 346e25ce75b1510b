# The preview of a void counted too few readings

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** It showed 0, and the void hid 1.

**Cause.** It counted the given span, and not the slots that this touches.

**Fix.** It rounds the span to the slots of each stream.

**Tests.** `TestThePreviewOfAVoidCountsWholeSlots`.
