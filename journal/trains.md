# Gaps in trains

Commits from "Keep full gaps in trains, which are read in place" to "Fetch the gaps beside a pause ahead".

## The problem

Every question visits each source's timeline. That was 32% of an hourly week of every site, and 38% of all history. The aim was a design in which a whole slice costs only its cells, and 2.5 times on each wide class.
**That was missed. The level mix became 1.25 times as cheap, and a question still visits each source and each gap.**

Times are processor ms of `BenchmarkMix` with 20,000 machines and 80 days, with AVX-512 switched off. The host had a load of 30 to 90 on 32 cores, so old and new ran at the same time on the same cores.
Gains of under 3% are rough. Both sides have the mapped reads.

| three runs | before | after |
|---|---|---|
| every site, hourly: means | 49.4 to 52.4 | 38.7 to 39.4 |
| at an offset | 68.2 to 73.9 | 54.8 to 57.2 |
| labels | 28.4 to 29.4 | 25.0 to 26.4 |
| all history: means | 113 to 119 | 79 to 81 |
| peaks; p95 | 351 to 376; 524 to 532 | 280 to 289; 390 to 406 |
| **the mix** | 14.0 to 14.5 | 11.3 to 11.5 |

## Options

| | verdict |
|---|---|
| Figures of a slice's holes for each hour, in memory | Not built. They serve no edge inside an hour and no cut slice, bounds need them for each limit, and a start would derive them. Reports still need each source's timeline |
| Gaps from the files' flips | Not built. A day with several parts does not tell how many gaps it has, and most questions touch today, so each timeline is visited anyway. [Settled figures](levels-from-files.md#settled-figures-lost) lost for that reason |
| A running total beside each gap | Not built. Twice the memory, to spare a sum that takes 0.6% of the mix |
| **Trains** | Chosen |

A leaf had 48 holes. It began with five varints, and each gap's place followed from all before it. A train is a leaf of up to 256 full gaps with no pause between them, each a word with its own place.
A question guesses where its window lies, and uses the words without a copy. A change splices words, and corrects the sums and the digest. Other holes are packed as before, and no stored byte changes.
The root's children now lie in the timeline itself.

## What each change gained

| change | of the mix |
|---|---|
| Trains, binned in plain Go. Curves take each day's gaps from them, with AVX2 in place of AVX-512 | 4%, in runs one after the other |
| One write for a gap that crosses no edge | binning fell from 3.9% of the profile to 2.6% |
| Bins found in float32, with the unsure ones done again in integers. Flips added up sixteen at a time. Only lanes beside a pause are followed through a day. No rounding is worked out unless it is asked for | 6% together; 11% at an offset |
| A group of one task is reduced day by day. Trains that have ended or not begun are left out. No fresh struct is copied for each source | 3% together; 14% of the longest peaks |
| The gaps beside a pause are fetched ahead | sifting fell from 9% of `over` on all history to 5% |

## What it costs

5,000 timelines of 315 gaps, in two runs:

| a pause beside one gap in | bytes a gap | adding a gap, µs | filling one, µs | restoring, ns a gap |
|---|---|---|---|---|
| 200, about as simulated | 7.9 → 7.1 | 2.2 → 2.9 | 3.1 → 3.9 | 50 → 38 |
| 8 | 8.6 → 15.9 | 2.3 → 3.9 | 3.6 → 4.8 | 75 → 92 |
| 2 | 10.9 → 11.9 | 2.8 → 5.4 | 4.3 → 3.2 | 93 → 104 |

Fewer than 12 gaps in a row make no train, and questions now take those one by one. That was not timed. `BenchmarkOddLevels` shows no clear loss for relayed, unheld or short-lived sources.

## What lost

- **Two writes for each gap, with no branch.** I expected 1.1 ns. It took 2.3 in C, since both mostly hit one bin. One write takes 1.0, and 0.7 if four gaps are loaded first.
- **Fetching a few sources ahead** ("Try fetching each source's holes a few sources ahead"): holes took 16.5% of the mix, against 16.0.
- **Fetching more of each tree and train:** 15.8% against 15.4.

## What is left

Holes are 17% of the mix: 5 in fetching ahead, 5 in listing, 3 in bins, and the rest in each class's bounds. Taking the snapshot is 3 more.
A source costs three pages that lie apart: itself, its nodes and its train. I counted instructions, and expected 190 ns for a source's week in place of 750. It is about 450.

Part of that wait is for page tables. With the whole heap collapsed into huge pages, the mix took 11.1 and 9.9 ms against 11.7 and 10.4.
That gain is the benchmark's alone: a node [already asks for them](backlog-memory.md).
