# Closing after a retirement made a pause while the machine ran

**Found by** an outside test of this round's mends to copy and import.

**Showed as.** A complete 0 for 20.

**Cause.** [The first fix](close-makes-pause-while-machine-ran.md) looked only at the last slot of running sources.

**Fix.** It searches all sources for the machine's last reading.

**Test.** `TestClosingLeavesTheTimeInWhichAMachineRan`.
