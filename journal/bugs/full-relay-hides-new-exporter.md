# A full relay hid a new exporter

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** A complete 3 for 11.

**Cause.** The spool refused the announcement and every tick.

**Fix.** A full spool still takes remarks, which have no reading, and each refused tick makes one.

**Test.** `so does a relay's for those that it does not take`, in `TestChangesLeaveNoTotalWrong`. It failed before.
