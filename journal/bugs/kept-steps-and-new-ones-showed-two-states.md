# Kept steps and new ones showed two states of a source

**Found by** `TestSeeds`, once in CI. It was never released.

**Showed as** a range of 14 steps, in which a machine had a tail in the first three steps and the last seven, and nothing at all in the four between.

**Cause.** The machine was retired, two days before that range, while the request ran. The replicas had just vouched for ten kept steps, and the other four were evaluated after the retirement.
So each step was true of some moment of the request, but the range was true of none. A write between the voucher and the evaluation did the same. The clocks and the move in that run had no part in it, which was our first guess.

**Fix** (`query/expr/reuse.go`). A range that has both kinds of steps takes a second voucher after its evaluation. The two must agree about the declarations, and about all steps but the run that was evaluated last.
That run is one state of each source, and nothing else has changed around it. Otherwise the whole range is evaluated afresh. This costs such a range a third round trip, and a second look at each source.

We could have let the check judge each step by itself. But the manual promises one state of each source, and a node that has kept nothing would never give that answer.

**Test.** `TestKeptStepsAndNewOnesShowOneStateOfASource` makes a retirement or a write just after the voucher. All six cases fail without the fix.
