# A copy with wider selectors left a tail that no copy could fill

**Found by** the list of known issues at 0db567d4.

**Showed as.** Metrics that a listed target lacked were unknown for good, though the old archive had them.

**Cause.** Their tail was no outlet of the copy.

**Fix.** They go into an addition, which is one more home of the target's outlet. A first attempt was undone, since it gave wrong, complete answers
[for a recording rule](added-rule-metric-is-complete-zero.md), [after a void](void-of-target-misses-added-metrics.md) and [beside a silent machine](added-metric-hides-silent-machine.md).

**Test.** `TestALaterCopyAddsMetrics`, and `TestAnAdditionHoldsUpNoRetirement`.
