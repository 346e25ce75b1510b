# A target that returned at its own end passed for off

**Found by** seed 9300860 of the seeded world.

**Showed as** a machine that was certainly absent from `sum by (machine)` for 5 s, between two of its scrapes.

**Cause.** At a handover, a relay ends a target and lets it resume at once in the next term. A source looks back at what was held only if it has carried over, or has a seam of its own. This one had an end, so it had not carried over. And the term happened to begin just where it resumed, so it had no seam of its own.

**Fix** (`Source.MayGoOn`). Any source with an earlier life looks back if it begins with its term. That mends stored inventories too.

**Test.** `TestAStreamThatReturnsAtItsEndMayGoOn`, and the list of this name.
