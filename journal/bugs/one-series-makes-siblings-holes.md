# One host's series make holes of another's two targets

**Found by** an outside test of the mends to copy and import.

**Showed as.** Bounds of 5 to 105 for a complete 35.

**Cause.** The label that tells the two apart is taken off every target of the job.

**Still open.** The script of this name, in `e2e/known/scripts/history`, is expected to fail.
