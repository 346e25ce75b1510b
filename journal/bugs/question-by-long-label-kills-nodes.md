# A question about long series killed all nodes

**Found by** an outside test of limits at 0db567d4.

**Showed as.** 32 targets had 20,000 series of 1,500 bytes each. One question by that label killed three nodes of 2 GiB.

**Cause.** A band's names were unpacked outside the account, and a target's were claimed only after they had been read.

**Fix.** The reader of samples reserves texts, series and lanes as it goes, and streams a text that is too long to hold. See
[the entry](../weighed-series.md).

**Test.** `TestSeriesAreReservedBeforeTheyAreRead`, and the script
`e2e/known/scripts/limits/question-by-long-label-kills-nodes.py`.
