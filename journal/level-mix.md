# The cost of the level mix

Commits 257ade6, b2652a4, c23e2a7, e92be6b, d9bed17 and 6cbdb96. The design before them is whole at 20f1c0e. It follows [levels from totals](totals.md).

## The problem

A thousand level questions a second leave 14 ms of processor time for each, 8.3 of it for the scan. A question took 43.

`BenchmarkMix` in `internal/query` asks the headline's own questions of six nodes in one process: 40,000 machines, 90 days of one metric and 8 of
four, with gaps, silent sites and unflushed readings. It reports each class with its means and its peaks apart. It has no HTTP and no replication, so it said 32.7 where
real nodes said 43.

**Every figure here is from a shared machine** of 32 cores with a load of 20 to 160, where one program's repeats differed by up to half. Trust factors and shares
of a profile. The first column below was taken at a lower load than the second, and without live writes, which were added to the benchmark later.

| processor ms | share | 20f1c0e, one run | now, three runs | of the mean question, before and now |
|---|---|---|---|---|
| light, mean | 56% | 1.8 | 1.5 to 2.2 | 1.0 and 0.8 to 1.2 |
| a week on the hour, mean | 4% | 62 | 46 to 56 | 2.3 and 1.7 to 2.1 |
| a week until now, mean | 4% | 69; 112 with live writes | 75 to 87, with them | 2.6 and 2.8 to 3.3 |
| labels, mean | 6.4% | 74 | 37 to 46 | 4.7 and 2.4 to 2.9 |
| labels, `min` or `max` | 1.2% | 272 | 119 to 125 | 3.2 and 1.4 to 1.5 |
| labels, `p95` | 0.5% | 1,749 | 305 to 388 | 8.3 and 1.4 to 1.8 |
| 90 days, mean | 1.6% | 279 | 76 to 98 | 4.5 and 1.2 to 1.6 |
| 90 days, `min` or `max` | 0.3% | 628 | 282 to 348 | 1.7 and 0.8 to 1.0 |
| the mix | | **32.7** | **16.0 to 18.6** | scans are 72% |

So the scan takes about 12 ms, and **the goal of 8.3 is missed** on this machine. The second column includes that day's gains in the store and in rendering.

On six real nodes of two cores, with 14 days of one metric and JSON, `lacuna bench growth` gave 25.5 ms for the mix at 87510c8 and 18.0 at 6cbdb96, one run each. Labels fell from
124 to 38 and all history from 116 to 65. Light questions did not move. About half of a node's time there is not the scan.

## What the first profile showed

- **A quarter of the mix was a handful of questions:** a percentile by machine. Each lane of a block was decoded by itself, into fresh memory, and then made a curve.
- **Totals were waiting for memory, not adding.** A day took 7 µs whatever was asked of it: a look-up in the cache, then a dozen small objects. A trip to memory costs 400 to 600 ns here.
- **The benchmarks had no live writes, and so hid a cost.** Stamps are kept by shard and hour. Any reading made the current hour stale for every slice of its shard, so each question until now derived it 420 times.

## What each change gained

| change | commit | question | before | after |
|---|---|---|---|---|
| a day is one block, laid out by hour, 16 to a cache entry and fetched ahead; the census adds a lane's day in one addition | 257ade6 | 90 days, mean | 257 | 113 |
| an hour stands while its slice's own sources are unchanged (same commit, so with the above) | 257ade6 | a week until now | 112 | 81 |
| a block is decoded once for all lanes; lone sources make no curve; percentiles drop what cannot matter | b2652a4 | labels, `p95` | 1,749 | 639 |
| slots are summed from changes, and holes are listed eight days at a time | c23e2a7 | labels, peaks | 302 | 172 |
| reports take their counts from the pass that adds the sources | e92be6b | labels, mean | | 11% of its profile is gone |
| the store adds a group up between cuts, without a table of sources | 6cbdb96 | the store's part of a week for 24,000 sources by a label | 146 to 160 | 100 |

**A group's sum needs no rows.** A row is a mask and its changes. Extracting the group's lanes by that mask (`PEXT`) tells which changes are the group's, and masked loads add those.
That takes about 2.4 ns a row, a third of what expanding and summing took. It left one question, who is present, so a block now lists its **flips** when it is loaded: the rows
in which a lane comes or goes. They add 0.5% to the cache. Bases, counts, and the readings before an edge all follow from them.

**A source by itself is a multiset.** A floor, a peak and a percentile ignore order, and a lone source meets no other in time. So a peak is the store's extreme, with how long the
source was in each kind of hole, and reads no value at all.

**A percentile needs only its nearer end.** For `p95` the highest twentieth of the slots decide, and all others count alike. Whenever four times that many have gathered, a bound is
raised and the rest dropped. That lets 64 sources be under way at once in 16 MB.

**A hold is filled in.** A relayed series has a period of 5 s and a reading every 30. Each reading made two stretches. Writing the held value into six slots is far cheaper than that.

## Other kinds of source

`BenchmarkOddLevels`: a week of 1,024 machines, in processor ms, at 20f1c0e and at 4d34468. One run each, side by side.

| | cold totals | warm mean | cut slice, mean | cut slice, peak | `across=max` | `p95` by machine |
|---|---|---|---|---|---|---|
| unrounded floats | 44, 30 | 2.5, 1.6 | 78, 42 | 43, 35 | 257, 78 | 319, 117 |
| relayed: 5 s, held for 45 | 2,436, 749 | **8.5, 8.9** | 1,377, 254 | 2,240, 267 | 3,749, 404 | 4,530, 517 |
| no declared hold | **27, 31** | 2.5, 1.2 | 273, 36 | 281, 34 | 381, 46 | 479, 88 |
| each machine lives 12 hours | 60, 54 | **15, 16** | 34, 23 | 51, 31 | 469, 113 | 747, 240 |

Bold ones gained nothing. Passing machines pay for their 16,000 snapshots and reports, not for totals. Floats in a cut slice are read at 8 bytes each, so they wait for memory.

## The roofline

Bytes touched, at the 3.5 GB/s that one core got from memory on the busy machine, with everything fetched ahead. These are calculated, not measured.

| question | must touch | floor, ms | its scan takes about |
|---|---|---|---|
| a week at an offset | 70,000 edges at 500 bytes, and 40,000 sources at 250 | 13 | 55, with 14 for the live hour |
| 90 days, mean | 38,000 days at 2.2 KB, and those sources | 27 | 60 |
| 90 days, peak | 38,000 days at 9 KB | 100 | 270 |
| 24,000 sources by a label, a week, 121 edges | 94,000 edges of pages at 700 bytes, and 600,000 holes | 25 | 140 |
| the same, a peak | 16 million rows at 15 bytes | 90 | 300 |

No function has more than about a tenth of the mix's profile now, and that one is the wait for fetches.

## Also tried, or priced

- **Huge pages** may be worth more than [the cache](cache.md) found, now that so much is waiting, but [other runs](answer-cost.md) of the same trial were mixed. Collapsing the heap in a running process took light questions from 2.4 ms to 1.9, a week from 65 to 57,
  labels from 54 to 48 and 90 days from 113 to 84, three rounds each way.
- **Flips with four running sums for each group** took 10 ns each, since every flip waited for the store before it. One sum for each lane, added up by a vector at each cut, takes half that.
- **Fetching the next lane of loose floats ahead** changed nothing in six pairs of runs.
- **Totals by label,** priced only. The labels that the mix uses cut a mean slice into about eight kinds, whose totals would be as large as its pages.
- **A cached snapshot of a slice,** priced only, at about 7% of the mix. A reading that jitters across an edge needs the real snapshot, and at odd steps over 90 days most slices have one.
- **Extremes for each hour of totals,** priced only, at 1%. They serve only groups of one slice, and add 5% to the totals' memory.
- **The complement of a cut slice** was not built. A page costs the same for few of its lanes as for many, and labels such as `os` are spread over every page.

A wrong guess: that a new layout would make totals much smaller. A day is still about 17 KB, or 0.07 bytes a reading, so 1.2 GB for a node that keeps a third of 52 billion readings warm.
By calculation, half is the levels themselves. Deriving cold takes about 5 ns a reading, of which loading blocks is three fifths.

## Left

- A percentile by machine still decodes every reading, at 3 to 5 ns. Comparing whole rows with each lane's bound should halve that. Over 90 days of 28,000 machines that makes about half a minute of processor time.
- A live reading has its slice's current hour derived again in full, which is 5% of the mix.
- Peaks add totals as floats, and a group on several nodes sends its whole series. Lanes of 16 bits were not built.
- Only `across=sum` uses totals. Periods under 5 s, and cut slices with a hold of several periods or with none, are walked.
