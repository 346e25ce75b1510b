# Declaring a refused machine ends its doubt too early

**Found by** a test of the mends to the relay and the spool, at 0c447e9f.

**Showed as** a complete 8 for 16, for some seconds.

**Cause,** by reading. `notePlace` ends the doubt once the stream has any life, before its earlier time has been told.

**Open.** No fix has been tried. Its script in `e2e/known` is expected to fail.
