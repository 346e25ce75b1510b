# A silent machine's new source got the wrong period

**Found by** an outside test of [the mend for silent targets](silent-target-keeps-old-selectors.md), which had caused it.

**Showed as** a source with the period of `--interval`, though its sender named another.

**Cause.** The relay declared the source before any sample, and so guessed its period.

**Fix.** That mend is undone.

**Test.** None of its own. `TestTheTailOfASilentMachineEnds` fails if the mend returns.
