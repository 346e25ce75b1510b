# A scrape was set aside although its target had resumed

**Found by** `TestScrapesThatAreAdmittedLeaveNoHoleBeforeTheirTerm`, which failed about one run in ten on a busy machine.

**Showed as** a hole of one scrape after a target's labels changed.

**Cause.** A declaration let the scrapes go once their tails were declared, and only then gave their source the new terms. In between, they fitted none.

**Fix.** Both happen under one lock.

**Test.** That one, which failed 2 of 24 runs before and none of 72 after. No test forces the race.
