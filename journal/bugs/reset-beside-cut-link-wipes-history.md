# A reset deleted everything, and left a client to put the past back

Shown by `reset-beside-cut-link-wipes-history`, `reset-twice-wipes-history`, `two-resets-wipe-history`, `reset-drops-live-readings`,
`reset-refuses-own-history`, `reset-interrupted-cannot-resume`, `reset-hits-newer-term`, `reset-makes-machine-look-dead`,
`reset-across-expiry-loses-kept-days`, `reset-endpoint-drops-everything` and `restore-undoes-reset`.

**Found by** an outside test of requests that change the inventory, and the last by a tester of the operator's tools, at f8b9c46.

**How it showed.** Beside one cut link, `lacuna machines reset` deleted all 3,000 readings of a machine, said "kept 3000 readings", and exited
with 0. So did a request that came twice. With no fault it lost what arrived meanwhile. The endpoint kept nothing.

**Cause.** The node gave the machine new, empty sources. The command had read the past into a file, and wrote it back. In between, the cluster
neither held the readings nor knew of the reset.

**Fix.** The past stays where it is, and the leader does all of it (`keeper/reset.go`).

1. It asks a replica how far the machine's facts reach. With nothing ahead it stops, so a repeat is harmless.
2. It commits and spreads an intent, under which the machine's writes wait. The [fence](expired-end-lets-stale-write-vanish.md) makes that hold
   for nodes that are behind.
3. It reads the clock, and asks again, after a barrier between two replicas that both had the intent before.
4. One change ends the term after the last reading up to now, and begins another (`inventory/reset.go`).

`store.Reader.EndAt` hides whatever a source has beyond its end, for every kind of question. A restore into the backup's own archive leaves out
facts beyond an end there. The leader's request has a new name, and the client sends a field that f8b9c46 refuses, so no earlier node deletes.

**Tests.** In e2e, `TestAResetLeavesTheAnswersOfAMachineThatWasNeverAhead`, `TestAResetTakesBackThePauseThatLeadsIntoTheFuture` and
`TestResetsLoseNothingOfAProducerThatRunsOn`, with the two earlier tests unchanged. `TestAReaderShowsNothingBeyondASourcesEnd` (store),
`TestAResetKeepsWhatIsPlannedAndCanBeDeclaredAgain` (inventory) and `TestARestoreBringsNothingBackThatAResetHasDropped` (backup). The first failed
without `EndAt`, the second without the retraction, the third without the intent, and the last before the restore was changed. Most of the scripts reset a machine that has
nothing ahead, so they pass at step 1, and say little about the rest.

The seeded test of whole nodes had no resets, so it missed all this. It has them now, beside a backlog through any node. Of its first six seeds,
three lose readings without the fence, five without the intent, and none with both. With real processes, 40 pairs of resets beside cut links, pauses and killed
leaders lost none of 20,314 readings.

**Choices.**

- A cut at the present would need no look at the readings. But the old term refuses the true readings of a false pause, so they could never
  be saved. The cut lies as early as all streams allow. Only a stream that stopped before the others needs a retraction.
- Copying the past to a new id on the replicas needs no change to readers. It takes as long as the history, and leaves a half-made copy when the
  leader changes.
- A gap over the end becomes a tail in the reader. It is retracted too, since cached totals of earlier days still count it as a gap.

**Cost.** Each source of a question costs one comparison. The days that hold hidden readings are read source by source, for the batch of that
source. Hidden facts stay on disk until they expire, and a value among them that broke a limit leaves it broken in the old term. A reset adds a
term, and waits until every node is upgraded. If the leader is lost under the intent, the machine's writes get 503 until there is another.
