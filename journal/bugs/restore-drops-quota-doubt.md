# A restore drops the doubt of a refused declaration

**Found by** a test of the mends to the relay and the spool, at 0c447e9f.

**Showed as** a complete 8 for 16 after the vouch, until the producer returns.

**Cause,** by reading. A backup has no `refused`.

**Open.** No fix has been tried. Its script in `e2e/known` is expected to fail.
