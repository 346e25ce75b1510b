# A copy kept a label that was removed

**Found by** an outside test of copies, imports and voids at 0db567d4.

**Showed as.** A machine whose series had lost a `--pass-label` still counted under it: a complete 30 for 10.

**Cause.** Empty values were dropped. Reading that code showed three more: a value that returned within a day hid the one between, a machine that was always down got no label, and neither did one whose series alone had it.

**Fix.** An absent label is a value, for an exporter or stream that has it at some time. Sightings end at each silence, and come from `up` and from selected series too.

**Tests.** `TestAllThatACopySeesIsCovered`, in `label-comes-and-goes`, `label-is-added-before-the-machine-is-declared`, `label-of-a-machine-that-is-down`, `label-of-a-series`.
