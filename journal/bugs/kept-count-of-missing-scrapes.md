# A kept step showed an old count of missing scrapes

**Found by** comparing drawn sliding ranges with the same requests at `nocache=1`. It was never released.

**Showed as** `missing` of 3 from a node that had kept the step, and of 2 from one that had not. The count was still a true bound, but it could grow from one node to the next.

**Cause.** The replicas vouch for the time that an expression's leaves read. A count that is shown comes from a second question, which covers a subquery's whole range and not only its instants.

**Fix** (`query/expr/reuse.go`). An expression that asks that second question keeps no steps.

**Test.** `TestASlidingCountOfMissingScrapesFallsWithALateOne`.
