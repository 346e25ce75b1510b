# Means of whole slices

Commits "Bin gaps in kernels, and keep each group's hours in memory" and "Take back three rewritten loops, which were no quicker".

## The problem

Three classes of the level mix ask about every source, and took two thirds of its time. The aim was to halve them. **They gained a tenth, and one of them next to nothing.**

Times are processor ms for a question with `then=avg`, on three real nodes with 10,000 machines and 90 days. Two clusters ran the old and the new program on the same files,
and took the same questions in turn. The host had a load of 30 or more on 32 cores. There were two runs, and the new program also has "Read cached bytes without locking the descriptor".

| | before | after |
|---|---|---|
| every site, hourly, a week | 22.1, 23.9 | 20.2, 20.8 |
| the same at an offset | 32.4, 33.2 | 32.6, 31.9 |
| all 90 days | 65.4, 69.9 | 60.2, 59.7 |

`lacuna bench full` gave these classes 36, 47 and 125 ms before. It also asks a fifth of their questions for peaks and percentiles.

## What was kept

| change | its own gain, from profiles of both programs | its price |
|---|---|---|
| One kernel unpacks up to 48 gaps with no branch, and also skips those before the range. Another finds the buckets of 64 gaps by multiplying. Their lengths are added eight at a time | Those loops take 0.6 of their time. That is about 5% of the three classes together | They need AVX-512. The portable loops are tested, but were not timed. Moving windows and `then=last` now find each gap's pane by itself, which was not timed either |
| A group's entry keeps its record of hours, once that has been read and checked | Fetching fell from 13% of an hourly week to 5 to 8%. Over 90 days it showed no gain | At most 670 bytes for each group and day that has been asked about on the hour, for as long as its part is open. Each entry takes 16 bytes more |

## What lost

| design | result |
|---|---|
| Unpacking in a kernel, and binning through the table of cells in a loop without branches | 3.2 ns a gap for the binning alone, against 3.6 for both in the old loop |
| The same in two passes | 4.0 ns against 4.7, in a benchmark on a busier host |
| Gathering from that table in a kernel | 2.4 ns in that benchmark. Half of the kernel was the gather. Multiplying needs no table |
| Asking for each depth of the trees three sources ahead, in place of 64 sources at once | 4 to 9% of a week, against 4 to 5% |
| Reading each varint as one word | 1.58 shares of a common profile, against 1.36 |
| Keeping the set of present lanes in registers while passing flips | 1.12 against 0.94 |
| Finding the panes of 32 gaps before adding any | 1.16 against 0.90 |

The last three are in the first commit. The others were not kept in history.

## What I learned

Samples in the kernels lie along each chain of dependent instructions, as if rounds of a loop did not overlap. That fits a processor on which a load waits for the address of every earlier store.
It is a guess: the system says otherwise, there are no counters, and the last two losers above were built on it. The first commit's message states it too firmly.

I expected the gaps themselves to be the cost. In a week they are a quarter of the pass over the timelines. The rest is paid for each source: its tree, the first hole of each leaf, the gaps before the range, and its census.

## What is left

| share | hourly week | at an offset | 90 days |
|---|---|---|---|
| the pass over the timelines | 31% | 25% | 33% |
| fetching records | 8% | 13% | 28% |
| counting readings at edges | 3% | 12% | 5% |
| all that is not the scan | 31% | 23% | 11% |

No one part can give a half. Two changes of design might together, and neither was built:

- A day with one edge inside an hour reads all its presence and totals, since each has one checksum. Records for each hour need other bytes in the files.
- Sums of gaps for each group and hour would spare the binning. But reports need each source's census, so the timelines would still be visited: see [levels from the files](levels-from-files.md).

Taking a pane's gaps as its slots less its readings does not work. A timeline does not know where a pause lies, and bounds need the gaps of each limit apart.
