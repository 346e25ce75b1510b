# A down target with a planned retirement left no hole

**Found by** a tester of the fixes to the relay and the restore. An earlier fix for retired targets had brought it back.

**Showed as.** A machine was in the archive with another metric, and an end next month. Its exporter was down from the start, and its site was a complete 4 for 8.

**Cause.** The spool declares no new stream for a retired machine that is only due, and took any end for a retirement.

**Fix.** Only an end that has come counts (`isDueAfterEnd`).

**Test.** `a target that is down is missed in a new metric until its planned end`, in the relay's `TestStories`, failed before. The tester's script, with a real Prometheus, holds.

**Limit.** A term with an end took a new stream only in a backdated declaration, so `unnamed@SITE` stood for the machine. That [has been mended](planned-end-takes-no-new-stream.md).
