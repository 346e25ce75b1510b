# A series' own `__lacuna__` label passed for a bound

**Found by** an outside test of questions at 0db567d4, as a lead.

**Showed as** two bounds of an uncertain series with the same labels. A recording rule that reads from Lacuna and writes back gives a series that label.

**Cause.** Only `__unseen__` was kept from series.

**Fix.** Answers rename it, as they do any label that clashes. A refusal would have lost whole scrapes, and left those that are stored.

**Test.** `TestASeriesOwnLabelDoesNotPassForABound`, which fails without the fix.
