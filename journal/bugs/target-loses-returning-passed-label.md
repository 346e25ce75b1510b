# A target was left out where a passed label came back

**Found by** a test of the last mends, at 687d4b27.

**Showed as** a complete 40 for 68. 0db567d4 gave bounds around the truth, so this came with labels that count from their first sample.

**Cause.** Not traced. A stand-in begins at the return, and nothing counts under the returned value from then on. With two jobs, and requests swapped in pairs, the same tester saw a lower bound of 256 for 160 in four of six runs.

**Fix.** None has been tried yet.

**Test.** `e2e/known/scripts/producers/target-loses-returning-passed-label.py`, which is expected to fail.
