# A sum's part passed to the wrong target, or to none

**Found by** testers of the relay, with a real Prometheus and vmagent: the first two rows at d7d7dc1 or before, the others at 3c7cd51.

| script | showed as | cause |
|---|---|---|
| `sum-omits-job-renamed-around-restart` | a complete 5 for 8 | only memory held an instance's debt |
| `sum-omits-down-module`, with a module that fails from its relabelling on | a complete 5 for 8 | only a target that was down already had an heir |
| `sum-omits-one-of-two-renamed-jobs` | a complete 5 for 8 | an instance had one debt, which another job overwrote |
| `dead-module-stops-sum-of-mended-sibling` | no sums, for good. f8b9c46 stored them | any failing sibling inherited, unless labels in memory spoke against it |
| `dead-job-inherits-debt-and-stops-sum` | likewise | any new failing job inherited, even if another had brought the series back |

**One cause.** Two rules, for modules and for jobs, each picked an heir at the first failure, and could not take that back.

**Fix** (`relay/heirs.go`). Both rules are gone. A sum's memo keeps the targets of its machine. One that leaves with series makes a vacancy at its instance, which the nearest later one with series fills.
Until then, a new one that is down makes the sum unknown, unless as many without series have left as have come. This is worked out again at each delivery, so a sum that waits is stored once the vacancy is filled.
A job that was down and falls silent, as Prometheus leaves a renamed one, counts as gone two minutes after its successor began. Before, five minutes of sums were dropped.

The first four scripts hold. Of the tester's twelve kinds of reload, with both senders and a restart, eleven end with complete sums, among them the fifth row with a dead job that is renamed too.

**Tests.** `heirs_test.go` has 26 reloads, each in two orders, with and without restarts, and three more stories. `also across restarts` failed before too.

**Tried, and dropped.** Keeping the debts in the spool mended the first row alone, and would have made the last outlast a restart.
Then I counted all that had left an instance against all that had come. A later reload then counted against an earlier one, retracted right sums, and with twins could stop them for good.
A throwaway test showed that, and `a second reload beside a dead module retracts nothing since the first` does now. That test had 120 seeded machines of 70 scrapes, with failures, relabellings, renamed jobs and restarts:

| wrong sums, and right ones that are holes | before | with one count | with vacancies | other seeds, before | with vacancies |
|---|---|---|---|---|---|
| one sender | 111, 343 | 0, 480 | 0, 268 | 230, 167 | 0, 158 |
| with shards that stall | 122, 445 | 0, 576 | 1, 352 | 231, 230 | 0, 200 |
| twins that reload up to two scrapes apart | 134, 251 | 13, 392 | 2, 108 | 272, 79 | 0, 69 |

With twins, 17 and 13 were wrong until a target that came down was paired with one that left down. The kinds that were left are in [another entry](quick-reloads-give-short-or-stopped-sums.md).
A vacancy opened again if its successor was forgotten first, which `TestAVacancyDoesNotOpenAgainWhenItsSuccessorIsForgotten` shows.
On four machines the sums had not gone on by the end, as before the change. Each had a dead module, and a target that lived for one scrape. That entry has these too.

**Cost.** About 70 bytes in a sum's record for each target of its machine, up to 256. They are at the end of memo version 3, which was never released.

**Open: `dead-target-added-as-another-goes-stops-sum`.** Each of these has a twin history with the same requests, so the sum is unknown while the new target is down:

| a dead target is added | looks just like |
|---|---|
| as one that is down is mended under another name | the one that is down is renamed, and another with a part is added: `one is added as one that is down moves` |
| as one with series is removed. This is new, and the price of the second row | that one is renamed, and fails from then on: `a job fails from its renaming on` |

By reading, a target that was up until it was renamed is still not missed if another with series is added, or a dead one removed, in the same reload. That looks just like an ordinary move beside a dead target.
