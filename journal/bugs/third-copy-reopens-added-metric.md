# A third copy made an added metric unknown again

**Found by** an outside test of the mends to copy and import.

**Showed as.** A complete 20 lost both its bounds.

**Cause.** Two tails with other labels barred each other.

**Still open.** The script of this name, in `e2e/known/scripts/history`, is expected to fail. No copy fills such a tail now, but the third still makes `missing` grow.
