# An agent that changed its period without a link leaves a twin (open)

**Found by** a tester of the last repairs to the spool, at 15bab840, in 2 of 18 histories. 3c7cd51 had it in 5, and f8b9c46 has it too.

**How it showed.** Two terms changed a period from 1 s to 4 s and back while the agent had no link, and the agent was restarted with 2 s. Afterwards the archive listed a second machine with an `@` in its name.
The totals that were asked for were right and complete.

**Cause.** Not traced. It is probably what is left of the agent that took its own backlog for a rival's. A draft of a test for that fix also had a spool that did not drain for a minute in such a history; no script repeated that.

**No fix was tried,** for lack of time.

**Test.** The script of this name is expected to fail. Without the restarts it passes.
