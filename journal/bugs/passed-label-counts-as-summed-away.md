# A passed label counted as summed away

**Found by** the seeded world, seed 930454.

**Showed as** 422 for every question by that label which touched a term without it.

**Cause.** A sum listed all labels of its parts, in all terms.

**Fix.** It leaves out those that are passed on. A stream that lists one already keeps it.

**Test.** The list of this name.
