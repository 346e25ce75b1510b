# A matcher overlooked a series' own machine

**Found by** reading the limits of [the search for own labels](../added-labels.md).

**Showed as** two exact answers. `node_load1{machine="wn1"}` left out what a head node reported about wn1. Over 800 days of 70 targets, `machine!="aarch64"` counted a machine that had reported that architecture only at first.

**Cause.** Other machines were searched only if the named one lacked the metric. A wide range was searched only in its last day.

**Fix.** The other machines are always searched, and the matcher is refused if one has the value. A wide range is searched whole if its last day lacks the value and a sample of its targets has the label.

**Tests.** `TestAMatcherIsRefusedIfAnotherExporterReportsOnItsMachine` and `TestAnOwnValueIsFoundLongBeforeTheEndOfAWideRange`.
