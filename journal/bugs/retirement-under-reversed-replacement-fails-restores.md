# A replacement that outlasted its term failed restores

**Found by** an outside test of the fix, before its release.

**Showed as.** Every later backup was refused in part, as "beyond the source's end".

**Cause.** [The fix](reversed-replacement-blocks-retirement.md) ended an invariant that a restore had its own copy of.

**Fix.** A restore keeps the end that a backup gives a replacement.

**Tests.** `TestAReversedReplacementThatOutlastsItsTermIsRestored`.
