# A wider limit was not declared

**Found by** an outside test of clients and connectors at a3e1e79a.

**Showed as.** A gap had the upper bound 8, while the agent's limit was 64 and the truth 50.

**Cause.** A narrower limit replaced a wider one that was still owed. A target was widened only if its selectors were the listed ones, and a stand-in never.

**Fix.** The widest is owed until it is declared, and a term then narrows it. Each term and stand-in gets the limits under which its time was scraped.

**Test.** Seeds 11 and 132 of `TestEveryTotalHoldsAfterManyChangesWithoutALink`. The second showed that a move also made a new stream forget from when it owed a limit.

A target's limit that comes and goes without a link stays wide until its flags change again.
