# A short scrape made a stream due that its machine did not have

**Found by** a test of the mends to the relay and the spool, at 0c447e9f.

**Showed as.** 8 to 508 for a complete 8, for good, where a sender's filter makes every scrape short.

**Cause.** `noteShort` could not tell a filter from a loss.

**Fix.** A short scrape counts only while the machines of its job that have the metric give whole ones. A later whole scrape without the metric makes nothing due either, which had happened when a sum was added within a scrape.

**Test.** `TestOnsets`.
