# An import forgot the time before a name's horizon

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** A complete 10 for 30, after a restore into a new cluster.

**Cause.** The source was declared only from that horizon, which does not outlast a restore.

**Fix.** It is declared from its first row, or from the cluster's horizon.

**Test.** `TestRowsBeyondTheRetentionOfTheirName`.
