# A retired target stopped every question about its site

**Found by** an outside test of [the second mend for silent targets](silent-target-keeps-old-selectors.md), which had caused it.

**Showed as** 422 for the whole site, after the relay got a new `--label`.

**Cause.** The relay asked for a term of the silent target. The archive refused it, and a refused term puts its site in doubt.

**Fix.** That mend is undone.

**Test.** None of its own. `TestTheTailOfASilentMachineEnds` fails if the mend returns.
