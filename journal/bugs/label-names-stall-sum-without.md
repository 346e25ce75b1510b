# `sum without` grouped by every name of a label

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** With 1,000 machines of 64 label names each, `sum without (machine) (running_jobs)` gave no answer in two
minutes.

**Cause.** The native question grouped by all 64,000 names, and looked each up for each machine.

**Fix.** Beyond 65 names the expression is evaluated again without pushing `without` down, so each series is grouped by its
own labels.

**Test.** `TestWithoutAsksForNoMoreNamesThanAMachineHas` fails without the fix. `TestWithoutGroupsMachinesByTheirOwnLabels`
checks the figures.

**Tried, and cost.** A limit with a refusal would have let one site break the others' dashboards.
