# A fact without a hold widened the gap of another producer

**Found by** a tester of the fixes to writes, at 25c83aa. f8b9c46 did not have it.

**How it showed.** A term had shortened a hold from 30m to 1m. Readings 1 and 4 stated that hold and lay an hour apart, so 2 were missing. Reading 2 then came without a hold, and 58
were. A write without a hold that a rival got refused could do the same.

**Cause.** A gap with fewer readings than slots counted as a tail only once it was declared `unaware`. The second answer is needed: the producer of reading 2 may have meant either
hold, and the node gets the same bytes. That was taken for a proof that no fix exists. But it shows that the first answer was too narrow, since such a reading could always come.

**Fix.** Under a shortened hold, a level takes every such gap for a tail, whoever left it (`view/pauses.go`). Declaring a hole `unaware` then changes no answer by itself,
whether the write is saved or refused. The script gives 59, then 58, and the promises have one exception fewer.

**Tests.** `TestFactsWithAndWithoutAHoldOnlyNarrow` and `TestDeclaringHolesUnawareChangesNoAnswer` failed before.

**Weighed.** Trusting a fact without a hold between two that state one would keep the count at 2. It would be wrong whenever the producer did mean the former hold.

**Cost.** For a source with a former hold, such gaps have wider counts and bounds in levels and in the availability report, also if its producer always states its hold. That time was not complete
before. A gap with a reading in each slot, as an agent's backlog leaves, counts as before, and so do `over` questions. A source with such a gap in the range is not taken from cached totals.

[Two cases are left](plain-write-turns-complete-past-incomplete.md), in which pauses of a producer that states its hold are doubted.
