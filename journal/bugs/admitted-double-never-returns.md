# An admitted double never returned from retirement

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`admitted-double-never-returns`).

**Showed as.** It reported again, and the total was 8 for 16, complete.

**Cause.** The source stayed a double after its admission, and no term is asked for those.

**Fix.** Admission clears that, and the machine's new metrics go to its new name.

**Test.** `TestAnAdmittedDoubleIsAMachineLikeAnyOther`. It failed before.
