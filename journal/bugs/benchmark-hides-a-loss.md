# The benchmark hid a loss, or blamed the archive for a load that was cut short

**Found by** a reading of [measuring.md](../measuring.md), which accepted both as a price. The third case below was found while mending them.

**How it showed,** behind a proxy that acknowledges some runs and drops them:

- With one machine's load dropped, `bench` sent it again and exited with 0. `sim verify`, `bench single` and `bench growth` exited with 0 too: the machine was one of their witnesses, so they took nothing for loaded.
- With half of the machines loaded only to five hours ago, those three called right answers wrong.
- With a run's whole backlog dropped, paced or not, or half of its live readings, `bench` exited with 0. Only `--agents` counted anything afterwards.

**Cause.** What had been sent was inferred from what the archive held. That cannot tell lost from unsent.

**Fix.** A load that finishes leaves a receipt in the inventory, for its share and its range. Nothing under a receipt is sent again or excused,
and its last two days are counted before anything else. After the receipts, every source is counted, not only witnesses. A hole there that the feed has long passed is
reported with both possible causes. A run tallies what is acknowledged, by source, and counts it after the run and after the failed node's return.

**Tests.** `TestReadingsThatALoadHasSavedAreNeverTakenForUnsent`, `TestALoadThatWasCutShortIsNotBlamedOnTheArchive` and
`TestABenchmarkCountsWhatItsOwnRunHasSaved`. Each failed before the fix, as above. In `TestCatchingUpSendsWhatOneSourceStillOwes`, the old loss
now has a receipt, and the same hole without one is sent. The test of one site's frontier asks `Unsent`, which replaces it for senders.

**Tried.** A label on the first machine would need a new term for each load. A file is not seen by other hosts. A machine without streams is refused, and so is one that starts in 2100.

**Cost.** Each load adds a machine with the metric `receipt`, retired after an hour. The three judges now count two days before they ask, which warms
those days. Without any receipt, as in the demonstration, all history is counted.

**Left.** `sim live` and simulated agents' live writes get no receipt. Readings that an earlier run left can cover for lost ones of the same source in a run's count.
