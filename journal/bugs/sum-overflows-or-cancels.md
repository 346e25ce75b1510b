# The bounds of a sum whose terms cancel did not contain it

**Found by** an outside test of questions at f8b9c46. It was a known issue.

**How it showed.** Complete totals of 1e17, 1 and -1e17 were 0 with equal bounds. Those of 1e308, 1e308 and -1e308 were infinite.

**Cause.** Sums are plain float64, and no bound allowed for rounding.

**Fix.** Terms can only cancel if some are negative, so the rare source with a value below -2^40 takes the path of huge values.

- Each such term widens its sum's bounds by 2^-40 of itself. A complete cell's figures are made equal again if that is within 1e-9
  of the result, so only a sum that has cancelled shows it. An expression gets those bounds too.
- One source's sum over time is taken exactly, from its readings, if it has overflowed or may cancel.
- Sums across sources are scaled down near overflow, as averages were. A level that adds up keeps its huge terms apart, scaled down.

A cell between nodes has its slack, and a level those terms, only once the second set of features is on.

I first thought of widening by each source's stored extremes, which needs no slow path. One sentinel of -1e308 would then have
widened every cell of its group for good.

**What was left,** smaller terms and the sums that an expression takes itself, has [its own fix](moderate-terms-cancel.md). That also makes a complete cell exact.

**Test.** `TestBoundsContainASumThatCancelsOrOverflows` got 0 to 0 for 1 without the fix. The stand-in archive of
`TestStretchesChangeNoResultAndKeepOnlyItsMemory` gained the bounds that a real answer has.

**Cost.** A cell grows from 88 to 96 bytes. A source with a value below -2^40 is read reading by reading for levels, and its slice has no hourly summaries.
