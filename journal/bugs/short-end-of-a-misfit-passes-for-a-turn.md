# The end of a long misfit passed for a twin's turn

**Found by** `TestRandomHistoriesOfRealTwins`, with the varied seed 437.

**Showed as** a complete 1 for 5, for 15 s. A machine's label had changed before `--from`, and its term with the old label ended just after that.

**Cause.** A term may be wrong about a label for under 1.5 intervals, since twins meet a change at their own turns. That time was measured only within the range.

**Fix.** It is measured from the change.

**Test.** That seed, which now always runs.
