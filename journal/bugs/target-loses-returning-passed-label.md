# A target was left out where a passed label came back

**Found by** a test of the last mends, at 687d4b27.

**Showed as** a complete 40 for 68. 0db567d4 gave bounds around the truth, so this came with labels that count from their first sample.

**Cause.** A stand-in got its labels by applying one change to whichever term had its time, and nothing checked the outcome. With two jobs, and requests swapped in pairs, the same tester saw a lower bound of 256 for 160.

**Fix.** [A new design](../passed-labels.md).

**Test.** `TestTotalsByPassedLabelsHoldWhatWasScraped`.
