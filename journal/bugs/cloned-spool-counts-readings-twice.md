# A cloned spool's readings counted twice

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`cloned-spool-counts-readings-twice`).

**Showed as.** A machine of another site started from an image with unsent readings. After `machines admit`, that time had 16 for
8.

**Cause.** The spool knew that it was another machine's, and kept the entries.

**Fix.** A spool that is a copy and has another site drops what waited of declared sources. A stamp that is missing, as after a
failed write, makes no copy for this.

**Test.** `TestAnImageDoesNotSendItsOriginalsReadings`. It failed before.

**Cost and limits.** If a machine's only spool is copied and given another site in one step, its unsent readings are dropped, and
stay a hole.
