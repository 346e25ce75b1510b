# One slow declaration held up all others, and revocations

**Found by** an outside test of limits and tokens at f8b9c46.

**Showed as.** A write token declared `waiting` for 1,024 streams in 60 of a machine's 300 terms. No other declaration or revocation got a reply in 20 s.

**Cause.** Each such stream is looked up in every term, by a search of its streams, and the leader plans under one lock.

**Fix.** The work is estimated from the entries and the inventory before anything is drafted. A write token may ask for one entry about each of its machines,
and about a second more. Beyond that it gets 413, and can split the request. A batch is closed by that work too, so many such declarations cannot
hold the lock together. An administrator has no limit, since a restore must take whatever was listed. A first form had a fixed limit, which could
have refused a large relay's one entry for each machine.

**Limit.** The estimate is a second description of `declare.go`, and must follow any new loop over terms there. The searches themselves are as slow as before.

**Test.** `TestAWriteTokenCannotAskForEndlessWork`. Without the fix the slow declaration is accepted.
