# A copy keeps a passed label that the `up` has lost

**Found by** a test of the mends to the copy, at 00691b94.

**Showed as** a complete 10 for 0. 0db567d4 has it too.

**Cause.** It has not been traced.

**Open.** No fix has been tried. Its script in `e2e/known` is expected to fail.
