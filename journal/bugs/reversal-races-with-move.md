# A reversal that raced with a move left its void standing

**Found by** an outside test of the core at a3e1e79a. It came with [an earlier fix](void-by-match-hides-later-term.md).

**Showed as.** The reversal got 200, and the total stayed a complete 3 for 10, in two of three tries.

**Cause.** A move makes the void again under a second id. The reversal had been planned before that, so it named only the first.

**Fix.** The inventory itself applies a reversal of the first id to the second. It does so in a restore too, where the two can come in either order. Refusing the outdated plan would have mended only the race.

**Test.** `TestAReversalThatWasPlannedBeforeAMoveHoldsAfterIt`, which failed without it.
