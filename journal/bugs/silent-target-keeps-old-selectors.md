# A silent target keeps its old selectors (open)

**Found by** an outside test of producers at a3e1e79a.

**Showed as** a complete 1 that became a complete 2. A sender was cut off while the relay got a new selector, metric or limit.

**Cause.** New flags reach a target only with its next scrape.

**Fix.** Two tries, both undone. The relay declared a target anew if it was still silent a hold after a start. Outside tests broke that in plain use:

1. With guessed sources, it [gave retired targets tails](retired-target-gets-new-tail.md), and [fought with another relay](former-relay-drives-machine-from-its-name.md).
2. Without those, and after asking the archive for later readings, it still fought with a relay that took the target up later. And a retired target with a new `--label` got a refused term, which made every question about the site a 422.

A silent target may be cut off, retired or moved, and to touch its source makes the spool act as its live feeder. A next try should declare only a tail, from the spool, and end that if anybody else feeds the target.

**Test.** `TestOpenASilentMachineGetsNoNewFlags`, which is expected to fail.
