# A relay fought with one that took its target up later

**Found by** an outside test of [the second mend for silent targets](silent-target-keeps-old-selectors.md), which had caused it.

**Showed as** two relays that declared one target in turn.

**Cause.** The former relay asked the archive for later readings only once, before it declared the target anew. From then on its spool acted as the live feeder.

**Fix.** That mend is undone.

**Test.** None of its own. `TestTheTailOfASilentMachineEnds` fails if the mend returns.
