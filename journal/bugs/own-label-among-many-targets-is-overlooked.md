# A series' own `site` or `machine` was overlooked among over 64 targets

**Showed as** an exact count of 1 for `slurm_info{machine="wn1"}`, where one of 70 targets reported on wn1. Among fewer targets, that was refused.

**Cause.** Only one target of each job was searched for such labels, and of a long range only the last day.

**Fix.** [Every target is searched](../own-label-search.md), over the whole range. The sample and both its limits are deleted.

**Tests.** `TestAnOwnLabelOfOneAmongManyTargetsIsFound`, which fails without the fix, and `TestANodeThatWasCutOffKnowsOfNewMachinesAndOwnLabels`.
