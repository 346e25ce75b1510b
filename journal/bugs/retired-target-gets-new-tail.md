# A retired target got an endless tail

**Found by** an outside test of [the mend for silent targets](silent-target-keeps-old-selectors.md), which had caused it.

**Showed as** 1 to 9 for a complete 1, from a new `--metric` on. The same guess gave a source the period of `--interval`, though its sender named another.

**Cause.** The relay took the machine for one that was cut off, and nothing withdrew the guess.

**Fix.** Undone: it adds no source without a sample.

**Test.** `TestTheTailOfASilentMachineEnds` fails if it does.
