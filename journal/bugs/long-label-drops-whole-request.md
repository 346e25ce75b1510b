# One long label cost a whole request

**Found by** an outside test of the relay at d8c128c0.

**Showed as.** 400 for every request of version 2.0 that had an unselected series with a label of 70 kB, so its sender dropped the others too.

**Cause.** The decoder had a limit for each series, against symbols that are hashed again and again.

**Fix.** That limit is deleted. The one for the whole request serves the same end.

**Test.** `one long label costs no other series of a request`, in `TestEvidence`.
