# A refusal spelled out another site's readings

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** After a machine had moved from troon to ayr, ayr's token sent wrong values for the time at troon. The refusals
gave all 120 saved values.

**Cause.** A conflict names the saved reading, and nothing asked whether the token may read that term.

**Fix.** A conflict in a term at a site outside the token's says only that it contradicts what is saved. The listing leaves
out such a term's `lowest` and `highest`.

**Test.** `TestARefusalTellsNothingOfATermAtAnotherSite`. It fails without the fix.

**Tried, and cost.** A right guess still gets 200. Refusing writes to such terms would close that, and strand a moved agent's
backlog.
