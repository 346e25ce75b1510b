# A kill within a write cost all kept readings

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** After a restore, 6 saved readings were gone.

**Cause.** A last commit that was cut short counted as damage, after which nothing was kept.

**Fix.** The log tells damage at its very end from any other. Neither deletes anything.

**Test.** `TestAWriteThatWasCutShortLeavesNoDoubtOfTheKeptFacts` failed before.
