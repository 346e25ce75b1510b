# A replica kept a horizon that had been recalled

**Found by** `TestAnArchiveWhoseHorizonIsInTheFutureCanBeFreed`, which failed once in a full run on a busy host.

**Showed as.** The clocks were confirmed, and a reading of today was saved. A question about today then got 503, with "the range begins before the oldest kept day".

**Cause.** A store lowered its horizon only in the engine's housekeeping, two hand-overs after the inventory had changed. A pull from a peer that was behind could raise it again until the next round.
Reading the code showed a loss of the same kind. An expiry that began before the recall and was overtaken by a flush tried again with the old horizon, and deleted that replica's copy of today's new readings.

**Fix.** The store asks the inventory, through `Options.Recalled`, wherever it uses or raises its horizon, and once more before an expiry deletes. A question has its plan's inventory before it reads, so it cannot meet the old horizon.
The clock is read only while a store's horizon is later than the inventory's.

**Tests.** The four of `internal/store/recall_test.go`. Each fails without one of the checks.
