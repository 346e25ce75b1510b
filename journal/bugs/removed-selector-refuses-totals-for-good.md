# A refused selector keeps totals refused after it is gone

**Found by** a test of the mends to the relay and the spool, at 19aa9cf0.

**Showed as** 422 again a minute after the vouch.

**Cause.** By reading, the doubt has no end while its target is live, and is told again every minute.

**Open.** No fix has been tried. Its script in `e2e/known` is expected to fail.
