# A new metric's samples from an earlier term could never be admitted

**Found by** an outside test of the agent, the relay and the Go client at f8b9c46 (`admit-blocked-by-one-stream`).

**Showed as.** `machines admit` failed with `conflict`, since it moved the term back into the one before.

**Cause.** The stream was only in the latest term, and an ended term took no new stream.

**Fix.** With `backdate`, an ended term takes a stream whose readings of that time wait in a later term. `admit` adds it to each
such term, and moves a term back only over time that is in none.

**Test.** `a new metric's readings from earlier terms are admitted`, in `TestNamesAndStarts`. It failed before.
