# An agent that changed its period without a link leaves a twin

**Found by** a tester of the last repairs to the spool, at 15bab840, in 2 of 18 histories. 3c7cd51 had it in 5, and f8b9c46 has it too.

**How it showed.** Two terms changed a period from 1 s to 4 s and back while the agent had no link, and the agent was restarted with 2 s. Afterwards the archive listed a second machine with an `@` in its name.
The totals that were asked for were right and complete.

**Cause.** The spool took a source for up to date if its period was that of the latest term. So it sent the readings of the term between under their old numbers,
which conflicted, and began a dispute with itself.

**Fix.** A source is numbered by the first term with its period that it has not left since, so those readings get epochs of their own.

**Test.** "nor does a period that changed and changed back" in `internal/feed/agent/terms_test.go`. Without the fix, its spool never drains.
