# A copy stopped at a machine that had moved away

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** Every copy of the old site failed with a conflict, for all its machines.

**Cause.** Seeing one site's terms, the copy took the move for a retirement.

**Fix.** It sees all terms. If the archive still refuses one machine, the declaration is halved until that is found, and `NAME@left-out` stands for it as a tail.

**Tests.** `TestAllThatACopySeesIsCovered`, in `moved-away`, `one-machine-is-refused`.
