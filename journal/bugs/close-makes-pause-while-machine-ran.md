# Closing made a pause of time in which the machine ran

**Found by** an outside test of the operator's tools at d8c128c0.

**Showed as.** A complete 0 for 20, for a metric that had been imported only for early days.

**Cause.** Each source was closed from its own last reading.

**Fix.** Without `--metric`, a last silence is closed from the last reading of any of the machine's sources, if that is over five minutes and a hold later. An `up` does not count, since it goes on while a machine is off.

**Test.** `TestClosingLeavesTheTimeInWhichAMachineRan`.
