# Long series that changed stopped all backups

**Found by** an outside test of limits at 0db567d4.

**Showed as.** A day of 100 series of 800 bytes, beside one that changed, made every backup fail with "the write has 1 runs,
0 marks and 29335680 readings".

**Cause.** A page was cut by its samples, and became one frame that its lists put over the limit of a write.

**Fix.** Pages are cut as replies to peers are, by a weight that counts the lists. See [the entry](../weighed-series.md).

**Test.** The script `e2e/known/scripts/limits/churn-of-long-series-stops-backups.py`.
