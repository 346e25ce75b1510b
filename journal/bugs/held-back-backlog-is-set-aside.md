# A backlog that was held back was set aside after an hour

**Found by** reading 448d370c.

**Showed as.** Acknowledged samples counted in no answer, though their sender still had the rest of their scrapes.

**Cause.** The hour for which a scrape waits ran on while the relay refused the requests that would have made it whole.

**Fix.** Nothing expires [while its sender is held back](../samples-between-scrapes.md#a-backlog-in-no-order-of-time).

**Test.** `TestScrapesWaitForAsLongAsTheirSenderIsHeldBack`.
