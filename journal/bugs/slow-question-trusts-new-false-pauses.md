# A long question called false pauses complete

**Found by** reading how questions meet [the doubt of facts without a hold](plain-write-turns-complete-past-incomplete.md), at 3c7cd51, and then shown on processes.

**How it showed.** A term had shortened the hold of 1,800 machines from 30m to 1m. While a level question of 2 s ran, some got their first backlog without a hold,
an 8 every ten minutes. The first answer gave such a machine a mean of 0.8, with none missing. With the backlogs sent beforehand, all bounds held 8.

**Cause.** A write declares its holes `unaware` before it saves. But a question takes its inventory at the barrier, and each task reads the store when its turn comes.
So a task could have the facts, and not the declaration that came before them.

**Fix** (`query/scan/trusted.go`). A task takes the doubts from the node's newest inventory, after it has opened the store. A replica can get facts ahead of the
inventory, so the scan also notes the time that it has trusted, and passes a second barrier at its end. If any of that time is doubted by then, the replica fails and another is asked.

Planning the whole question again whenever a doubt had changed would have been shorter. I did not build it: while a fleet sends such backlogs, no long question would end.

**Test.** `TestAScanDoubtsPausesThatWereDeclaredUnawareAfterItsBarrier` failed in both cases before, and fails in one without the second barrier.
On processes, all 12 answers during the backlogs held 8. With twelve writers and questions of 60 ms, 68 series in 179 answers had missed it, and none does.

**Cost.** A level question about a source with a shortened hold takes one more barrier, about 100 bytes for each such source, and opens the days of one former hold before its range. Others take none of that.
