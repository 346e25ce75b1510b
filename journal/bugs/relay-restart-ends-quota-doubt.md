# A relay's restart ends the doubt of a refused declaration

**Found by** a test of the mends to the relay and the spool, at 0c447e9f.

**Showed as** a complete 8 for 16, for a minute.

**Cause,** by reading. `allUnplaced` gives the doubt an end once its source is not live, and new samples do not reset `tellRefusedAt`.

**Open.** No fix has been tried. Its script in `e2e/known` is expected to fail.
