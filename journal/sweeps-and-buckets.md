# Fusing the `over` path

From "Add up a bucket's lanes in one kernel, and its cell in place" to "Drop the ends of chains for last readings". It follows [mapped files](mapped-files.md), which has the command and the machine.

## The problem

The `over` mix took 23.5 ms against a must of 16.5. The aim was to halve each wide class. **It was missed: with mapped files, the mix gained a quarter.**

Processor ms on three real nodes with 10,000 machines, without AVX-512, in three alternating pairs at a load of 50 to 90. "After" also has the work on timelines and on small questions from the same time.

| | light | a site's week | on the hour | at an offset | labels | all days | the mix |
|---|---|---|---|---|---|---|---|
| before | 2.0, 2.1, 2.6 | 5.3, 5.6, 5.5 | 47, 45, 44 | 87, 86, 92 | 20, 19, 22 | 115, 106, 126 | 12.6, 11.6, 12.3 |
| after | 1.8, 1.5, 1.6 | 4.4, 3.4, 4.1 | 35, 34, 35 | 68, 51, 68 | 16, 15, **26** | 91, 79, 85 | 9.9, 8.8, 8.7 |

## What each change gained

"A week's fill" is filling the tables of 20,000 machines for 168 buckets, with both versions on one core at once.

| change | gain | cost |
|---|---|---|
| One kernel adds a bucket's complete and holed lanes. It cuts their digits where the last bucket's were cut, so it needs one pass, and cells grow in place | on the hour 67.6 → 61.9; the mix 16.5 → 15.8 | it replaces the kernel for means that needed AVX-512 |
| A sweep tallies narrow rows as it decodes them, and stores none. A tile and its checkpoint come in one copy | a week's fill at an offset: sums 8 to 12%, maxima 20 to 33%. Sums of heights over 16 bits gain nothing | a second way through a leg |
| A class's changes are picked out of a sparse row by `PEXT`, and not spread | from 4.8% of a level question by labels to under 2.5%, by the profile | a kernel |
| A member's total in AVX2, in place of AVX-512 | from 5.9% of that class to 2.4% | |
| Checksums without branches on their length's remainder | not measured apart | |

## What lost

| idea | result |
|---|---|
| `last` from the ends of chains, in place of a search back ("Try the ends of chains for last readings") | a fifth of its fill, but under 1% of the mix |
| Tables half as large, now that opening a group is cheap | 16.8 for 16.5 |
| Prefetching figures before they are copied, and the next day's | no change |
| Filling legs in place, widening only the needed nibbles, a shorter way to mark cuts | under 2% of a fill together |
| Checkpoints and figures each half hour | Not built. By count, 0.03 bytes a reading for 2% of the mix |
| Figures for many days in one record | Not built. All use of groups is now a third of a mean over all days, so at most 5% of the level mix. Years still need them, since they have too many files to map |

## Why it is not half

A week's fill at an offset takes about 500 ns for each page and edge, and hardly less when all bytes are in the processor's cache. Spreading and sweeping are under a fifth of that, and checksums a tenth. The rest is some thirty small steps.
No function has 5% of the mix. What remains is one kernel from a tile's bytes to the table, which by count would gain 5 to 10% of the mix.

**A wrong guess:** counting instructions promised 27% for sums from the sweep. It gave about 10%.
