# An outage across the horizon passed for a machine that did not exist

Scripts: `outage-across-horizon`. Found by an outside test of the importer at f8b9c46.

**How it showed.** A machine whose rows paused from before the horizon until after it was left out of totals: 10 for 40, complete.

**Cause.** Expired rows were dropped before the start was taken, and a machine with no kept row was not declared.

**Fix.** A source with an expired row starts at the horizon, also if no row is kept. If it has too few kept steps, its last expired rows help to show its pace.

**Test.** `TestAnExpiredRowShowsThatItsMachineExisted`.

**Choices and cost.** The time from the horizon to the first kept row is a tail even without an outage, since the reading that stood then is gone. A machine that died before the horizon must be retired.
