# Local times were imported as UTC

**How it showed.** A summer day of `sar` in Britain was stored an hour late, and called complete.

**Cause.** UTC was the default unless a line had a word that might name a zone.

**Fix.** Such times need a zone, and no prose is read. See [the decision](../importer-asks.md).

**Test.** `TestTimesWithoutAnOffsetNeedAZone`, `TestProseChangesNothing`.
