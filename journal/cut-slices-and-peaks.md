# Cut slices and peaks

The aim was to halve label questions, and all with `then` of `min`, `max` or a percentile. **That failed: the wide ones gained 15% together.**

Times are processor ms for 10,000 machines and 45 days, in one process. 5,000 questions of the mix were asked one by one, on the data of `BenchmarkMix`.
The old and the new program ran side by side, on a host with a load of 20 to 110. Their answers had the same checksum. Gains of under 5% are rough.

| kind | questions | share of the mix | before | after |
|---|---|---|---|---|
| labels, mean | 263 | 12% | 17.4 | 14.9 |
| labels, peak | 48 | 3% | 25.4 | 20.6 |
| labels, p95 | 27 | 4% | 61.5 | 42.7 |
| by machine, mean | 56 | 2% | 15.6 | 17.3 |
| by machine, peak | 4 | 0.1% | 10.1 | 12.2 |
| by machine, p95 | 2 | 1% | 136 | 79 |
| a week by the hour, peak; p95 | 48; 30 | 7% | 33.6; 44.9 | 31.9; 32.5 |
| a week at an offset, peak; p95 | 33; 19 | 6% | 44.1; 56.4 | 43.2; 42.3 |
| everything, peak; p95 | 16; 8 | 9% | 142; 152 | 126; 129 |

"After" also has the changes to reads and holes of the same hour. Means and peaks by machine take none of the new ways, and I did not find out whether their rise is noise.

## What each change gained

| change | gain |
|---|---|
| One pass sums a cut group's lanes and counts them, so its presence is not read. A kernel adds up each share's lanes | labels' means, 16% |
| A cut group's curve takes its bases from the presence, which is read anyway, and not from the chains. Its changes are spread and added up with AVX-512 | labels' peaks and p95, 13% |
| Each source keeps a cursor in its gaps, in place of a sort by day. Many gaps enter a curve as steps. A task adds to its group's curve in place. One kernel ranks a short bucket | together: wide peaks and p95 8%, labels' 14%. Most of that is a week's p95, 18% |
| A machine's percentile rules out single hours, and not six at a time. It decodes no times | 28% |
| Columns are lent by size, so a short curve no longer throws a day's memory away. Received curves are added in place. Flips of unwanted lanes are filtered in a kernel. A row's estimate fell from 24 ns to 14, so fewer slices are split | together: wide 4%, labels' 9% |
| Curves take their gaps from the kernel that bins them | wide, 4% |

The new kernels need AVX-512. Without it, the earlier loops and plain Go do their work, and that was not timed as a whole.
The cursors keep 8 bytes for each gap, and as much again in room for a day's, which is mostly untouched.

## What lost

- **A share as the totals less the other lanes** ("Try finding a share as a group's totals less its other lanes"). Neighbours often have the same labels, so I expected to spare a quarter of the pages.
  It spared about a tenth of the time in tiles, and the totals took half of that back: 0.401 ms of the mix against 0.399 for peaks, and 0.836 against 0.833 for means. It would pay where a selector leaves out only a few machines.
- **Loading four gaps before storing their steps.** A day of 128 sources took 1.4 to 1.8 µs, against 1.1 to 1.6.

## Wrong guesses

- Peaks and percentiles were thought to be half of the mix. They were 34%, and a week's peak cost only 1.2 to 1.35 times its mean. So no work on curves could have halved it.
- I expected steps to be several times as quick as raising each gap. With short gaps it is 1.05 µs against 1.24 for a day (`BenchmarkSpans` in `vector`). The sort by day was the dearer part.

## What is left

On three real nodes with 90 days, after the first three changes:

| | labels, mean | labels, peak and p95 | wide peaks and p95 |
|---|---|---|---|
| reading files | 22% | 23% | 15% |
| tiles, with their checksums | 13% | 17% | |
| timelines | 10% | 5% | 17% |
| holes into curves | | 5% | 13% |
| totals into curves | | 2% | 9% |
| sending or reducing shares | 3% | 4% | 9% |
| new pages for the heap, within those | | 8% | 6% |

No function of the program has over 5%. A mean at an offset needs a read for each page and edge, and a peak all of a page's tiles. The prototype read totals for each kind of machine in a slice, which the format lacks.

Not built, with my estimates: a group of one task could be reduced day by day, in a core's cache (7% of the longest peaks). The upper bound could stay as steps until then (3%).
Hourly extremes of lanes bound a sum too loosely to rule out many hours, and would need a second round between nodes. Curves are still 8 bytes a slot, and their bytes between nodes are unchanged.
