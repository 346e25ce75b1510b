# One long run never passed a proxy that limits bodies

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`relay-long-run-stalls-behind-proxy`).

**Showed as.** A relay's backlog of 43,200 samples of one source got 413 every 5 s, and was never saved.

**Cause.** `Write` split a write only between facts.

**Fix.** It halves a single run too. If a half is refused, the run is named as refused, as one over a seam is.

**Test.** `TestOneLongRunIsSplit`, which failed before.

**Cost and limits.** A run with neither `Times` nor `Step` is still refused as `too_large`: the client does not know the period.
The spool and the `Producer` always list times.
