# A silent target kept its old selectors

**Found by** an outside test of producers at a3e1e79a.

**Showed as** a complete 1 that became a complete 2. A sender was cut off while the relay got a new selector, metric or limit.

**Cause.** New flags reached a target only with its next scrape.

**Fix.** A target that is still silent a hold and 6 seconds after a start is declared anew, as due from the start. Doing so at once would have changed every plain restart.

**Test.** `TestASilentTargetGetsNewFlags`.

**Open.** Totals lack the target until then. And a silent machine gets no new source: `TestOpenASilentMachineGetsNoNewSource`. I declared those that others of its job had, and [took that out](retired-target-gets-new-tail.md).
