# A cell's mark came from a later state than its figures

**Found by** the seeded world, with seeds 930289 and 930323.

**Showed as.** A cell that was all tail, and had no value, was marked `good_enough`. Its readings had arrived during the request.

**Cause.** Whether such a cell must get a value is found out by a second query, a count. That saw the readings which the first had not.

**Fix.** If the count would mark a cell, the question is asked once more. The mark stands if the cell is still the same. Otherwise the newer answer is marked instead, three times at most, and then the cell stays unmarked.

**Cost.** A third query, only for a tolerance and a cell that has a gap and no value.

**Test.** `TestAMarkIsOfTheSameStateAsItsCell`, and the list of this name in `internal/lab/chaos/testdata`, which fails without the fix.
