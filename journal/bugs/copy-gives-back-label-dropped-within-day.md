# A copy gives series a label back that they lost within a day

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 0 for 10.

**Cause.** One scrape a day is probed for such labels.

**Still open.** The script of this name, in `e2e/known/scripts/history`, is expected to fail.
