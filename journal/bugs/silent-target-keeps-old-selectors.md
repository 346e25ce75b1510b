# A silent target kept its old selectors

**Found by** an outside test of producers at a3e1e79a.

**Showed as** a complete 1 that became a complete 2. A sender was cut off while the relay got a new selector, metric or limit.

**Cause.** New flags reached a target only with its next scrape.

**Fix.** A target that is still silent a hold and 6 seconds after a start is declared anew, as due from the start. A new `--metric` is due if others of its job give it. Doing so at once would have changed every plain restart.

**Test.** `TestASilentTargetGetsNewFlags`.

**Open.** Totals lack the target until then. The spool does not keep the job of a machine that has only streams: `TestOpenASilentMachineWithoutATargetGetsNoNewMetric`.
