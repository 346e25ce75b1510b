# A node's heap rose over years of machines that come and go

**Found by** the full run of `TestYearsOfPassingMachinesLeaveNodesLevel`. It was a known issue, with no cause: see [years](../years.md).

**How it showed.** My first run, on a busy machine, passed, but went from 331 MB on day 193 to 371 MB on day 1,093. I took a heap profile at each check-up.

**Causes.** Sizes are for the three nodes together.

| what rose | why | fix | afterwards |
|---|---|---|---|
| cached totals, from 104 MB to 130 or 144 | A slice takes in new machines as old ones expire, so ever more of its days lie between their lives. Each such day had totals of nothing, of several kilobytes | such a day shares its memory with the empty day | 38 to 52 MB, with no trend |
| the table of names, from 25 MB to 57 | A cloned map keeps the places of deleted names, and then doubles | a block that loses a name is built anew | 24 to 30 MB |
| expired days of totals | They stayed until the last of their 16 days had expired | each goes at its own horizon | not measured apart |

Hourly summaries vary between 56 and 139 MB with how far the warmer has come. Raft's log and the replicas' 512 recent batches fill up to their fixed limits.

**A wrong guess.** I took the expired days for the cause of the totals' rise. With only them and the names mended, a second run had 328 to 362 MB, and the totals still
went from 101 MB to 148. Their number, and not their size, had grown.

**Result.** A third run had 315 to 333 MB, with 320 on day 93 and 328 on day 1,093. The test and its limit are unchanged.

**Not explained.** Earlier runs had single weights of about 500 MB, which were put down to the stopped node staying reachable in the test's process. None of my three
runs had that. In 60 more stops I watched a weak pointer into the stopped node, and it was freed within a second each time.
A separate run before these fixes did have it: 372 MB on day 993, and 484 on day 1,093, which failed the test. In its profile the sources, holes, totals and names had each
grown by a third or more at once, as by a fourth node, and no goroutine was left over. In 325 restarts of small clusters the stopped node, or its cache, was always freed.

**Tests.** `TestDaysInWhichNoMachineLivedTakeLittleOfTheCache`, `TestNamesThatComeAndGoLeaveNoRoomBehind` and a new step of `TestOnlyKeptDaysWithReadingsStayInTheCache` failed before.

**Cost.** Expiry copies the blocks of names entry by entry. I did not time that.
