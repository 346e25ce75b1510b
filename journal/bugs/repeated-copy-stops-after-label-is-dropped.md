# A repeated copy stops for a job once a label is dropped

**Found by** an outside test of the mends to copy and import.

**Showed as.** Bounds of 0 to 100 for a complete 10.

**Cause.** Each run finds anew which labels the series lack, so its targets differ from the declared ones.

**Still open.** The script of this name, in `e2e/known/scripts/history`, is expected to fail.
