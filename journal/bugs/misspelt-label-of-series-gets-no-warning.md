# A misspelt label of series got no warning

**Found by** a test of expressions on series, before 0db567d4.

**Showed as** `sum(jobs{acount!="cms"})` giving the total of all accounts without a word. So did `/v1/now`, `/v1/readings` and `/v1/availability`.

**Cause.** An expression looked for a label only among its results, which an aggregation has stripped. The other two had no place for a warning.

**Fix.** Such a matcher takes one more query, of the last instant, and of all that the expression reads if that finds nothing. At first it left out windows and offsets, and a tester got false warnings. The availability report passes on the warnings of its query.
**Part stays open:** readings list each series' labels, but have no warning. That needs a new record in their binary form, which clients of 0db567d4 refuse.

**Test.** `TestAMisspeltLabelThatAllSeriesPassGetsAWarning`. Its expression failed as expected until the fix.
