# A relay fought for a target that it no longer had

**Found by** an outside test of [the mend for silent targets](silent-target-keeps-old-selectors.md), which had caused it.

**Showed as** four terms, and a machine that nothing fed.

**Cause.** The target was silent because it had gone to another relay.

**Fix.** That mend is undone.

**Test.** `TestTheTailOfASilentMachineEnds` fails if it returns.
