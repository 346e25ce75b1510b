# One failed write cost all kept readings

**Found by** an outside test of agents and relays at 0db567d4.

**Showed as.** After a later restart and a restore, 8 saved readings were gone.

**Cause.** A failed write removed the stamp, nothing renewed it, and a start without it deleted what was kept.

**Fix.** A missing stamp deletes nothing. The next write that succeeds stores every source, and renews it.

**Test.** `TestAFailedWriteCostsNoKeptFactAndIsForgottenOnceTheNextSucceeds` failed before.
