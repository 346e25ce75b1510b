# Summed labels stalled the inventory

**Found by** an outside test of guards at 0db567d4.

**Showed as.** One declaration of 1,500 machines with 256 different summed labels each left the inventory without a leader,
so that its token could not be revoked.

**Cause.** Each stream had its metric's whole list of labels sorted again, and that list had no limit.

**Fix.** The labels are gathered once for a change. Beyond 512, the list says only that there may be any, and questions look
at the sources. Repeated additions to long lists count in a write token's effort. See [the entry](../weighed-series.md).

**Test.** `TestSummedLabelsAreHeededHoweverManyAMetricHas`, and the script
`e2e/known/scripts/limits/summed-labels-stall-inventory.py`.
