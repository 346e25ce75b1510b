# A late sum missed its machine's stand-in

**Found by** an outside test with a real Prometheus, in 3 of 17 runs.

**Showed as** a complete 30 for 0 under a relay's former label, for some slots.

**Cause.** The label changed while a term was planned, so that time went to a stand-in with the streams of the term before. A stream of the planned term got one of its own only if it had a reading in that time when it was declared. A sum's readings come later, and then went under the machine's name.
It got none either if the stand-in had the target from which it took its metric over.

**Fix** (`spool/displaced_added.go`). Every source of the machine that is in use, and listed without an end, gets its stand-in at once. A target stands for a stream only until that is listed.

**Wrong guess.** That the first cause was all. Its test passed without the fix, and 3 of 40 real runs still failed with it.

**Test.** `TestAStreamOfAPlannedTermGetsItsMachinesStandIn`.
