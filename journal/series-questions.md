# Questions on series: a group is a sum of rows

## The problem

A question on streams knows its groups from the inventory. With [series](series-storage.md), only the replicas know them, and each knows different ones.
Yet every group needs the counts and holes of every target that *could* have it, also of targets on replicas that never heard of it.

**Decision:** split what a target gives in two. Its counts and all that its holes may hide go to a row for its own key, which is open where it fixes no label.
Its stored samples go to the rows of their groups. A group is the sum of the rows whose keys it fits. An unseen series is the same sum without a row of its own.

| option | |
|---|---|
| Ask the replicas for their groups first, and then scan | Reasoned only. It takes two rounds and two states, and adds each hole once for every group |
| Make each series a source of the scan of streams | Reasoned only. Counts go by scrapes, a gap makes no series certain, and a hole stands for all series at once. Each of its vector loops would need a second meaning |
| **Rows by key** | Built. The rules allow it because a hole takes the *place* of a target's series. Streams fit in as rows whose keys are not open, so they keep their own scan |

Rows are the level shares and cells of streams, and the holes, holds and corrections are those of `view`. Counts of levels come from asking `query/level` how many targets are on.

## What the rules left open

| | choice | why |
|---|---|---|
| Released clients ignore `"unseen": true` | Open labels have the value `__unseen__` | Without the label, the released command would show the row as the group whose label is empty. Its JSON clients cannot be told from `curl`, so no negotiation helps |
| Which groups a sample that is not finite makes incomplete | Its own, in the buckets where it stands | Other groups are exact. Under an interval, it is counted with the holes, or `missing` would grow as it arrives |
| A series in two terms, with `over` | It reduces as one. A series that one term hides may have samples in the other's holes too | Else a sum of means doubles at each seam, and bounds widen when such a series becomes known |
| No `max_series` | The count of optional sources sticks at `Countless` | A count is then infinite, and a mean is the optional sources' own bound |
| A calendar's pieces list different groups | A piece lends a group its unseen series. A group that comes meanwhile is added | Else a later piece would call all unlisted groups 0 |

With `over`, `total_max` alone gives no finite upper bound. A cap of missing scrapes × `total_max` looks sound, but it applies to a target's known and hidden series
together, so it does not split into rows. It was not built.

## The check

`TestBoundsOnSeriesHoldEveryPossibleWorldAndOnlyNarrow` runs the product, and no model of it. Each slot is a pause or one of six scrapes. Each state of knowledge is some of a
world's scrapes, with or without a last mark, and becomes a machine of its own. So one question answers for all states, and gaps with known counts arise by themselves.

With `-slots 4` that is 7,314 states, 240 questions and eight declarations: a total, negative values, any number of series, no limits, no hold, an interval, a retraction and two terms.
No bound excluded a world, and none widened by a bit when a fact came. `missing` grows only where a target breaks its interval, as a stream's does. CI asks a seventh of the questions, on three slots.

Five deliberate faults were each caught by this or by the test on random federations: counting hidden series by intervals, ignoring the other term's holes,
counting unknown samples apart from intervals, trusting the store's chains, and skipping the first slots after a day that totals did not serve.
The failures of the first runs were all the tests' own. For example, they dropped an unknown sample from the truth, which is no possible world.

## Speed

Both benchmarks keep the same figures as series and as streams. Times are processor ms of three nodes together, with the binary answer, on a machine with a load of about 40 on 32 cores.
The first column is one run. The others are medians of three, with the worst in brackets.

```sh
go test ./internal/query -run XXX -bench 'Accounts|LoneSeries' -machines 20000
```

| a week, hourly | series, at first | series | streams |
|---|---|---|---|
| **300 targets with 60 accounts,** by account and site: 3 million cells | 1,169 | 1,219 (1,237) | 1,029 (1,072) |
| at an odd offset | 2,101 | 2,183 (2,235) | 1,348 (1,383) |
| the peak | 3,940 | 3,207 (3,252) | 2,553 (2,601) |
| `over=avg` | 1,253 | 1,230 (1,298) | 1,690 (1,729) |
| by account alone | 587 | 672 (673) | 784 (795) |
| **20,000 targets with one series,** by site | 2,053 | 151 (161) | 40 (40) |
| at an odd offset | 7,089 | 152 (165) | 52 (53) |
| the same with a hold of three periods | | 570 (585) | 235 (239) |
| the peak | 10,134 | 288 (310) | 64 (65) |
| a site's day, in steps of 83 s | 845 | 23 (24) | 10 (11) |
| `over=avg`; at an odd offset | 2,070 | 1,815; 5,578 | 75; 154 |

| change | by itself |
|---|---|
| Hourly totals of a slice's targets | Built in the store, and removed unused. They would have served only whole hours, and only a hold of one period |
| Totals for each slot, with the ends of chains | 7,089 to 202 at an offset, and 10,134 to 227 for the peak. The store cuts chains by times alone, so the question checks them against the holes, and walks a day that fails |
| An additive question takes its time in doubt from the count of targets, and lists no hole again | 188 to 139. Counting targets apart by their limits cost about 12 of that gain. The peak gains nothing, and has since measured 288 |
| Curves of holes have slots, even if they have few steps | The accounts' peak went from 1.8 times that of streams to 1.3. Each group had been merging uneven steps |

Questions on streams are unchanged: 8.6 ms before and after the hooks, as medians of ten alternating runs of a week on 2,000 machines.

**Many targets with one series each miss the goal of being as quick as streams.** Of 139 ms, the count of targets takes 45, which is a whole question on streams.
Reading the totals takes 32, and ordering reports, dividing work and collecting garbage most of the rest.

`over` is 24 to 36 times slower there. It needs each series apart, and a file keeps each series by itself: a target's day costs 13 µs, and an odd edge decodes every hour.
Streams fold 64 sources at once from tiles. Only keeping such series in tiles would close that. The same holds for `across=min` and `max`, and for a slice that
a matcher, a group or a retraction splits. Fine periods, as remote write has, were checked but not timed.
