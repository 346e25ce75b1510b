# The order of two tails changed a count

**Found by** seed 9100618 of the seeded world.

**Showed as** a `missing` of 9 in PromQL on a restored archive, where the original said 6.

**Cause.** No two sources of a target's chain may overlap, so of two uncounted tails one is counted apart. The one with the higher metric id left, and a restore gives metrics other ids.

**Fix.** The names decide.

**Wrong guess.** That the restore had declared the tails otherwise. The two catalogs were alike in every field but the ids.

**Test.** The list of this name.
