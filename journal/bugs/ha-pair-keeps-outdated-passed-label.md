# A pair of senders kept an outdated passed label

**Found by** an outside test of [the new design](../passed-labels.md), which had caused it, and its random test once that had pairs.

**Showed as** a complete 96 for 0, for two minutes after twins were reloaded apart.

**Cause.** Both were one witness, so their values overlapped like those of series that disagree.

**Fix.** Each sender has its own. One that is new takes over from any other.

**Test.** `TestTotalsByPassedLabelsHoldWhatWasScraped`, sender 457.
