# The headline without caches

`lacuna bench full` on three nodes with 20,000 machines for 90 days, which is the full load for each node. Each has four cores and 8 GiB, on an otherwise idle virtual machine.
**Each column is one run, on a machine of its own,** so they did not alternate. 4ed53717's is the median of [three earlier ones](whole-headline.md): two archives of this size do not fit one disk.

| | must | 4ed53717 | 151f6347 | fded5aa6 | 9a79f746 |
|---|---|---|---|---|---|
| level mix, processor ms | 10.5 | 86.6 | 52.6 | 19.8 | 17.6 |
| `over` mix | 16.5 | 66.1 | 37.5 | 28.5 | 23.5 |
| a small question: levels; `over` | 1 | 7.5; 9.6 | 1.95; 3.7 | 1.7; 3.2 | 1.9; 2.5 |
| first questions without the file cache, times | 1.8 | 2.3; 2.0 | 2.2; 2.8 | 1.5; 1.9 | 1.5; 2.5 |
| a node's own memory, GiB | 3 | 6.4 | 1.9 | 1.8 | 1.75 |
| bytes a reading | 0.60 | 0.465 | 0.579 | 0.564 | 0.562 |
| failures in the level storm, at 560 a second | 0 | 16,044 | 5,728 | 4,505 | not run; 0 at 400 |
| in the `over` storm, at 320 | 0 | not run | 1,159 | 0 | 0 |

No answer was wrong in any. The last ran on a Zen 3, which has no AVX-512. Its level classes below took 3.9, 64, 83, 66 and 216 ms, and those of `over` 6.8, 87, 171, 30 and 190.

## What the first run showed

- **Every day had two files.** Late readings were merged only after an hour of quiet, which doubled the reads of long questions. A finished day is now merged within two minutes.
- **The benchmark charged a start's reading ahead to later questions,** once those had become so quick that a node's whole life took seconds. The classes added up to 10 ms where the mix gave 17.8.
  It now lets that work end first, and prints each class. So part of the gain between the two runs is a better measurement.
- **A stall of 5.3 s at the freeze** came from the Go client's new budget for retries.

## Why the must is still missed

| class, processor ms at fded5aa6 | share | levels | the prototype | `over` | the prototype |
|---|---|---|---|---|---|
| a site's week | 10% | 3.9 | 0.7 | 8.9 | 2 |
| every site, on the hour | 5% | 67 | 20 | 102 | 27 |
| at an offset | 5% | 84 | 30 | 211 | 106 |
| labels | 8% | 67 | 27 | 43 | 18 |
| 90 days | 2% | 278 | 88 | 284 | 118 |

The prototype's figures are its scan, reports and JSON, halved for this width. They lack messages and plans, and are from a Zen 5. This run's profile shows that its processor had no AVX-512.

In the level storm a node spent 19% on the timelines' holes, 15% on levels by slot, 14% in reading files, 8% in the HTTP handler and 7% in merges. No function of ours had over 3%.

**A wrong guess:** we expected a second pass over each class to halve it. [Three](whole-slices.md) [such](cut-slices-and-peaks.md) [passes](over-without-avx-512.md) gained 10 to 15% each, and two of them partly
by AVX-512, which not every machine has. So tuning is used up, and what remains is in the design: each question visits every source's timeline, and makes a system call or more for each group and day.
Figures for several days in one record, and for a whole slice's holes, are what to try next.

## Overload, after the last mends

The runs of [admission](admission.md#at-size) were repeated at 6f9c8467, three times on a Zen 3, without 4ed53717 between them.

| | goal | runs |
|---|---|---|
| capacity, a second | | 429, 452, 445 |
| at 5 times: small questions within 250 ms, % | 90 | 100, 100, 100 |
| the slowest reply, s | 2 | 1.7, **2.4**, 1.6 |
| answers at 10 times, % of those at 5 | 80 | 160, 188, 193 |
| normal again, s | 3 | 3, 2, 2 |
| others' wide p99 beside a greedy user, times | 2 | 1.3, 1.6, 1.0 |

No peer was lost, and no live write or question beside the greedy user failed.
