# The standing mix, after running totals

## The problem

The standing mix must take 2.5 times less processor time than at 448d370c. After [the work on a question's fixed cost](fixed-cost.md), the largest part of a profile was the `over` scans that PromQL asks for, at a fifth.

**Five changes took about a tenth off. The mix now costs 1.3 times less than at 448d370c, so the target is missed.**

## How it was measured

Each run is `lacuna bench full --nodes 3 --machines 10000 --days 8 --cores 0 --memory 0 --steps standing --standing-rate 500`. The builds of one row ran at the same time, at the lowest priority, on a host whose load was 50 to 290 on 32 cores.
No run had a wrong answer. "After" also has what else was merged in those minutes.

| ms a question, with the writes | 448d370c | before (f32ca5d9) | after (cd0214dc) |
|---|---|---|---|
| p99 of a rule about 3 s; "after" lacks the other merges | | 3.81 | 3.25 |
| p99 of 1 to 5 s; 27 requests to 448d370c failed | 3.39 | | 1.62 |
| p99 of 5 to 6 s | 2.62 | 1.65 | 2.04 |
| p99 of 125 to 435 ms | 3.14 | 2.62 | 2.39 |
| p99 of about 40 ms | 3.04 | 2.57 | 2.23 |
| p99 of about 10 ms | 3.29 | 2.70 | 2.53 |

Only the last three rows had a host that kept up. They give 0.87 to 0.94 times the cost before, and 1.30 to 1.36 times less than 448d370c. In the third row the new build lost, and we do not know why.

## Each change by itself

These are shares of the nodes' samples, in one profile of each build, taken at the same time while the last hours were still in the head. The `over` scans fell from 20.3% to 14.2%.

| change | before | after |
|---|---|---|
| **Overlapping buckets are joined for all sources at once.** A pane of all sources is a row, and vectors add rows. Before, each source walked down its own column | 3.25% | 0.67% |
| **A run's short buckets are added in one loop.** A panel has a few readings in a pane, and each pane made four calls. Now a run becomes whole units once, and a pane is a difference of running sums | 3.31% | 1.23% |
| **Only a source with hidden readings is read by itself.** One voided or retired machine had sent its whole batch, of up to 256, down the slow way for that day. The others now stay in the kernels. The figures are both ways together | 6.3% | 5.4% |
| **The heap is sampled every 8 MiB,** not every 512 KiB. A heap profile is coarser for it | 0.91% | 0.11% |
| **A counted slice is kept while it comes out the same,** with its indexes and the rosters of its totals. Its terms are still worked out anew and compared, so no rule says what a void depends on. The figures are of counting, indexes and rosters | 1.07% | 0.85% |

The last gain is within the noise at the few dozen voids of a run. It should grow with the slices that have voids, which was not measured. Each change of the inventory still works out every voided machine, and sorts its slice.

## Wrong guesses

- **That the head unpacks more than a range needs.** It unpacks just the range. The time was a wait for memory, and the calls for each pane.
- **That prefetching would mend that wait** (60ddbfd5, removed in e260ad75). Unpacking fell from 1.12% to 0.39%, but the `over` scans as a whole stayed at 14.3% against 14.2%.
- **That the head is where these questions read.** That holds only until the first flush. Later in a run it had under 1%, and the day's files 7%.

## What is left

In a profile of that later stretch, `over` scans have 12.5%, running totals 9.6%, allocation 9.8% and Go's scheduler 8.7%. Patching totals after late readings is 3.8% of all. No function of ours has 2% by itself.
Scans that cost nothing would leave about 1.8 times less than 448d370c. So the target needs fewer allocations, wakes and messages for each question, not a quicker scan.

## At full size

Six nodes of four cores held 40,000 machines for eight days, and were asked 2,000 questions a second. Guided builds took turns on a machine that ran nothing else, with the same questions in each pair. Nothing failed, and no answer was wrong.

| | 448d370c | 71653328 |
|---|---|---|
| processor ms a question | 5.83; 4.70; 5.08 | 3.68; 3.38; 3.54 |
| p99 of a rule, ms | 108; 15; 19 | 14; 11; 12 |
| of a panel | 144; 38; 44 | 29; 25; 24 |
| of all sites' week | 549; 163; 248 | 108; 108; 98 |
| how long the processors waited for the host, s | 347; 10; 10 | 58; 20; 18 |

That is 1.4 times less processor time, where 2.5 is needed. The first pair's 1.6 comes from a crowded host. The waits meet their goals, as did those of 448d370c on a quiet host.

## After the work on small questions (f257f41d)

The same size and method, in turn with 448d370c, on an archive that it had loaded. The processors waited at most 3 s for the host's.

| | 448d370c | f257f41d |
|---|---|---|
| processor ms a question | 5.31; 5.22; 4.74 | 3.95; 3.40; 3.30 |
| p99 of a rule, ms | 18; 19; 16 | 13; 12; 11 |
| of a panel | 44; 45; 40 | 25; 22; 21 |
| of all sites' week | 185; 183; 159 | 101; 88; 71 |

That is 1.3 to 1.5 times less, where 2.5 is needed, and no better than before this work. [What a small question still costs](what-a-small-question-still-costs.md) says why.
