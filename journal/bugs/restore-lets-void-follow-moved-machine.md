# A restored void followed a machine that had moved

**Found by** an outside test of this round's mends to copy and import.

**Showed as.** A complete 10 for 30.

**Cause.** [Such a void](void-by-match-hides-later-term.md) was ended only as a term was declared.

**Fix.** A restore ends it too.

**Test.** `TestARestoredVoidBySiteEndsWhereItsMachineHasLeft`.
