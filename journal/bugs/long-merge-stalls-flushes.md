# A long merge held up flushes and repair

**Found by** reading [the work on memory](../weighed-series.md), which caused it, and then run at a3e1e79a.

**Showed as.** While a merge held over 16 MiB of series, any flush or repair of that size waited for it. A merge of one target's day can take a minute.
A checkpoint waits for every flush, so the heads could fill meanwhile, and then every site's backlog gets 429.

**Cause.** All jobs that hold many series shared one turn, whether anything waits for them or not.

**Fix.** Jobs that rewrite files have a turn of their own.

**Test.** `TestAFlushAndARepairWaitForNoMerge` stops a merge at each of its steps. It failed before.
One trial on processes, with 2,400 scrapes of series that come and go beside long ones, did not show the stall: no write took over 1.2 s, before or after.

**Cost.** Two jobs may now hold many series at once. [The peaks](../weighed-series.md#the-other-limits) were measured again. In that trial they were 1,178 MiB before and 1,298 after.
