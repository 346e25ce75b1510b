# The check blamed a right partial answer at the horizon

**Found by** the seeded test of whole nodes with faults of clocks, power and restarts, in seed 105: 2 of 22 runs at 8b27d30b or so.

**How it showed.** "A range from 1803254400000 is answered, but the horizon is 1803254400000". The answer named as unavailable the only group whose hold reached back past the horizon, and gave another group.

**Cause.** The checker was wrong. Only a replica finds that a hold reaches so far, and the checker excused that only if no group at all was answered.

**Fix.** It asks for the refusal unless the answer names that very group as unavailable. That is stricter for an answer that has no figure and names only other groups.

**Test.** `TestOnlyItsOwnUnavailableGroupSparesALevelItsRefusal` failed before in both directions. The saved record of that run fails `lacuna check verify` before, and passes after.
