# An added metric with a label of its own was a complete 0

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 0 for 20.

**Cause.** No probe had the series, so no source stood for it.

**Still open.** The script of this name, in `e2e/known/scripts/history`, is expected to fail.
