# A small question about months got 413

**Found by** an outside test of [the weighing of series](../weighed-series.md), which caused it.

**Showed as.** On nodes of 1 GiB, the total of one machine's 100 series over 80 days "needs at least 258 MiB".

**Cause.** A question held the names of all 64 machines of a band, again for each day. 0db567d4 did too, but did not count them.

**Fix.** A question holds 12 MiB of such texts, and streams the rest. Each stream takes as many names ahead as the earlier ones took, or a question about all 64 would unpack each text 64 times.

**Test.** `TestAQuestionHoldsItsNeighboursNamesOfOnlyAFewFiles`.
