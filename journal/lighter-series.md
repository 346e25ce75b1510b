# Lighter questions on series, and rates from rows

## The problem

"By account and site, hourly, a week" was twice as fast as VictoriaMetrics, for a goal of ten times. [The last roofline](wide-federations.md) called that out of reach, since 3 million cells must be rendered.
But only a quarter of them have a sample, and the rest are the same for all groups of a site. The profile agreed: rows of 260 bytes a cell, rendering and sending took most of the time, and folding the files a quarter.

An estimate without the empty cells is 0.8 million cells at 40 ns, and 130,000 days of a series at 0.5 µs: about 100 ms of processor time. It now takes 250 to 300, and took 650 to 770.

Times are processor ms of three nodes, from three alternating runs on eight shared cores of a Zen 5, under a load of 40 to 100. Builds were not guided by a profile. [The manual](../docs/performance.md#labelled-series) has the waits.

## Series

Each row takes one change out of the final code.

| | accounts' week | load by site | panel by account | panel by rack |
|---|---|---|---|---|
| all changes | 248, 234, 298 | 72, 76, 74 | 3.9, 4.9, 4.5 | 14, 22, 17 |
| without **patches in the binary answer**: every cell is sent | 498, 410, 406 | 85, 69, 73 | 6.5, 6.3, 6.6 | 13, 13, 14 |
| without **means in pairs of floats**: the general cell, which is slower than the old short way | 422, 426, 536 | 108, 106, 125 | 9.7, 8.7, 8.2 | 29, 26, 28 |
| without **mapped reads** | 303, 272, 393 | 103, 88, 100 | 4.0, 4.8, 4.5 | 15, 17, 13 |

- Patches cut the week's wait by more than its processor time, from about 290 ms to 76, since one connection carried it all. The client still fills in every cell, and that is not timed.
- A pair of floats adds means exactly, and tells when it cannot. The general cell then takes that mean. A row now has general cells only where it needs them.
- [Mapped reads had shown no gain](series-files.md#not-done), and showed none here at first. The data lay in a file system in memory, where the reads stayed system calls. On a disk they go.

Before and after, by `lacuna bench peers`, at an offset: the accounts' week went from 850, 802 and 912 to 364, 390 and 413, and its level from 956, 802 and 796 to 524, 691 and 602.
The load at an offset and the panel of rates gained nothing clear.

Through PromQL, setting complete points in place took the week from 1,736, 1,488 and 1,446 to 1,294, 1,230 and 1,070, and the panel from 19, 23 and 17 to 12. Vectors there are still dense.

**What lost:** "Divide the changes of evenly scraped series once, at the end". Division had a tenth of the panel of rates, but it took 68, 59 and 58 against 71, 60 and 71, which is within the noise. The time goes to visiting
a tally for each series and step. With four series a machine, nothing shares that visit.

## Rates of streams

For 4,000 machines. The week has 80 million readings and 670,000 windows. Decoding rows takes about 15 ms, and a window at least 100 ns, so the roofline is near 80.

| change | question | before | after |
|---|---|---|---|
| doubtful windows in plain floats, tallies added in place, and a kernel for the falls; timed together | `rate`, a week | 604, 599, 706 | 366, 369, 359 |
| a slope's sums in the gist, so that readings are not copied | `deriv`, a day | 119, 126, 113 | 79, 87, 80 |
| gists from the rows where they lie, 64 sources at once; two runs | `rate` | 352, 301 | 219, 273 |
| | `changes`, a day | 97, 103 | 48, 49 |

Much of the first row only won back what [exact widest bounds](widest-bounds.md) had cost. Rows give way to single readings for a batch with a retraction, or with late readings between others.

Half of `rate` is now the work for each window, and most of that is for windows with a hole. `deriv` stays at four times VictoriaMetrics: its sums go in the order of time, so that every path gives the same bits.

## Not explained

In all six runs on streams, an hourly week took 95 to 137 ms for some seconds after a bulk load had gone quiet, and about 14 afterwards. In four, one question between took 0.6 to 0.8 s. After a restart it takes 8 to 13.
My guess is that the readings were still in the head. It was not profiled.
