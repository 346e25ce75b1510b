# `admit --match` took a double with its site

**Found by** an outside test of the operator's commands at f8b9c46.

**Showed as** a complete total on its way to 20, for 10 jobs, after `machines admit --match '{site="ayr"}'`.

**Cause.** Doubles were left out only without `--match`.

**Fix.** A double is taken only if a matcher is on its label, or gives its very name. A request that conflicts is also halved until the machines at fault are
found, so that they do not keep the others out.

**Test.** The `admit` part of `TestMachinesCommandsKnowOfOtherTerms`. Its first half fails at f8b9c46.
