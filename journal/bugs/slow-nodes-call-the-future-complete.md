# Slow nodes called time complete in which a machine could still begin

**Showed as.** With all nodes a minute slow, a complete answer about the last half minute became incomplete after a plain declaration. With a fast node, producer and asker, a machine began a minute late, and complete totals lacked it.

**Cause.** A default start is the steady time, but readings from right clocks made later ranges complete. [Two tries](slow-clocks-reopen-past.md) moved the start by guessing which clock was right, and the guess made the second fault.

**Fix.** No range is complete, and no expression exact, until the steady time has reached its end. Starts are never moved, and the guesses are deleted.

| option | why not |
|---|---|
| Refuse such answers | A dashboard whose range ends with the present step would get 503 whenever its machines had all reported |
| Hide the readings after the steady time | An acknowledged reading would not count |
| Wait before every question that ends ahead | Most such answers are incomplete anyway, and would be slower for nothing |
| Never wait | Three of the relay's tests ask up to a millisecond after the last sample, as a script would. So an answer that lacks only the end of its range waits up to a second |

**What it costs.** `complete` can be false while `missing` is 0. The present slot of a source is no longer complete before it ends.

**Found in the fix.** A tester showed that `/v1/eval` still said `exact`.

**[What stays](../two-truths/clocks-without-a-witness.md#slow-nodes).** Cells and PromQL points after the steady time still have the bounds of the declared machines, which a later declaration widens. They are the cluster's future, as tomorrow is.

**Test.** `TestNoRangeIsCompleteBeforeTheClustersTimeHasReachedItsEnd`.
