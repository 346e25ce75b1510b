# A copy with wider selectors left a tail that no copy could fill

**Found by** the list of known issues at 0db567d4.

**Showed as.** Metrics that a listed target lacked were unknown for good, though the old archive had them.

**Cause.** Their tail was no outlet of the copy.

**Still open.** Filling that tail was tried and undone. It put one target's scrapes into two sources, and an outside test got wrong, complete answers where there had been a hole:
[for a recording rule](added-rule-metric-is-complete-zero.md), [after a void](void-of-target-misses-added-metrics.md) and [beside a silent machine](added-metric-hides-silent-machine.md).

**Test.** `TestKnownIssuesOfTheCopy`, in `wider-selectors`, is expected to fail.
