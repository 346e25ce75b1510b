# A short scrape makes a stream due that its machine does not have

**Found by** a test of the mends to the relay and the spool, at 0c447e9f.

**Showed as** 8 to 508 for a complete 8, for good, where a sender's filter makes every scrape short. It came with 55704d18, which stays since the bug before it was a wrong total.

**Cause,** by reading. `noteShort` cannot tell a filter from a loss, and takes a first short scrape to lack any stream that others of its job have.

**Open.** No fix has been tried. Its script in `e2e/known` is expected to fail.
