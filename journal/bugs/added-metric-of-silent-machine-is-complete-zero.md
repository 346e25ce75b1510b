# A second copy's metric is a complete 0 for a silent machine

**Found by** a test of the mends to the copy, at 00691b94.

**Showed as** a complete 0 where a hole is due. 0db567d4 has it too.

**Cause.** By reading, the tail for the added metric ends at the machine's last scrape.

**Open.** No fix has been tried. Its script in `e2e/known` is expected to fail.
