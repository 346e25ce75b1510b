# An up of 0 undid a retirement

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** A dead machine began a new term within seconds, and totals stayed incomplete.

**Cause.** Any reading after the end brought a machine back.

**Fix.** Of a relay's reports, only an `up` of 1 does. The others are dropped while the machine is retired.

**Test.** `a relay's reports of a dead machine do not undo its retirement`, in `TestChangesLeaveNoTotalWrong`. It failed before.
