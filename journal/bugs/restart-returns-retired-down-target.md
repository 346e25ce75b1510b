# A target that was down brought its retired machine back

**Found by** a tester of the fixes to producers (`restart-returns-retired-down-target`, `never-up-target-cannot-be-retired`).
f8b9c46 did not have it.

**Showed as.** A dead machine stayed among the sender's targets with `up` 0, and was retired. After a restart of the relay it had a second
term, an open tail, so no total of the site was complete. A target that was never up, retired at its start, returned with no restart.

**Cause.** `Tx.Due` noted one slot among the times in which the machine ran: the source's start, or the first failed scrape while the
start was not known. That slot could lie after the end, and a machine that ran after its end returns.

**Fix.** A source keeps `dueSince` apart from `ran`. Only the choice of its start reads it (`firstOwed` in `spool/ran.go`).

**Test.** `a retired target that is down stays retired after a restart` and `a target that was never up can be retired at its start`,
in the relay's `TestStories`. Both failed before. `down time from before the start outlasts a restart without a link` passed before
too, and is why the field is stored.

**Cost.** The spool's source record has one more optional field.
