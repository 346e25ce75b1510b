# Levels from totals

Commits 6011e44, 1e1173f and 7c55923.

## The problem

A level question sums the sources at each instant and then reduces over time. Done as defined, a week of every site visits 800 million slots. A mean
could be rearranged into a sum for each source, but a peak or a percentile cannot: the sources must meet in time. And each cell needs three
figures, with bounds that stay hard when a hold carries a reading across a hole.

## Three ways, one result

| way | serves | costs |
|---|---|---|
| **totals**: a slice's sum for each slot, kept in the node's cache | whole slices, summed across | nothing for each source |
| **areas**: the store adds readings up between edges, or whole rows for each slot | slices that a selection cuts | about what an `over` question does |
| **the walk**: reading by reading | everything else | 4 to 13 times that |

All three are tested against one slow twin that follows the definition, on random histories. Totals exist for sums, and periods of at least 5 s that divide an hour. Holds of
several periods in a cut slice, and `across=min` or `max`, are walked. The figures on this page are those of the first design.

**Totals are derived, and never written.** The choices were to keep them on disk, to update them on each write, or to derive them when asked. A prototype had
priced the first at a quarter more bytes, and the second had left a float total wrong by 2e-4. Neither was built here. A day of totals records the stamp of
all that each hour rests on: the timelines, not the files, since one late reading can change every day of a tail. Each use compares stamps, and derives
again only the hours that differ. So there is no invalidation to get wrong. The price is an empty cache after a start, which a background pass fills, the newest days first.

**They are whole numbers.** An hour's sums are packed in one, two or four bytes above a base, so they add up exactly in any order. Figures that are no short decimals keep their own
bits, and are only ever added: a running total that is subtracted would lose a small bucket after a spike.

## What each change gained

A week of every site, hourly, at an offset, 40,000 sources, with reports, in JSON. Processor milliseconds from
`go test ./internal/query -bench Questions`, on a machine that was several times overloaded. As an `over` question in format 1 it took about 730.

| | ms | |
|---|---|---|
| totals | 205 to 232 | reports 79, totals 53, JSON 45 |
| reports from a census (1e1173f) | 171 | |
| fetching a day of totals ahead (7c55923) | 146 | adding totals fell from 51 ms to 36 |
| with [rows](rows.md), and that day's other changes | 101 to 129 | |

**The first wrong guess was that totals would be the cost.** Once they existed, the largest item was the report for each source, which searched 40,000 timelines for their holes.
A day of totals now has a **census**: each lane's readings, and the slots that its holes have in that day. A range adds whole days without a look at any timeline,
and corrects its two ends. A gap with fewer readings than slots is no sum over its slots, so it is kept whole in each day that it touches. The census later
served `over` questions on the hour too (b56862e).

**The second was that adding them is arithmetic.** It was waiting for memory, a line at a time, through thousands of small hours. Asking for a day's columns
all at once took 30% off. It is done only where a day has many edges, since a question about 90 days reads little of each.

**An edge inside a slot** must know which readings lie before it, because `stored` counts a reading where its time is. A day keeps who is present in each slot,
and each lane's earliest and latest phase. Only a lane that jitters across the edge is looked up.

## Percentiles

A percentile of a bucket is weighted by time, and is needed for the value and for both bounds. Partitioning moves the data, and branches unpredictably. Bisecting
the range of levels needs only a vector pass that counts, which takes a twentieth of the time, and each pass moves the range's ends to levels that occur. A total has few distinct levels, so few passes are needed.
Levels of wildly different sizes could take a thousand halvings, so after some the search halves the number of floats between its ends instead.

## One cache

Pages and totals began as equals in one cache, on `otter`, which admits by frequency. That was a mistake: see [the cache](cache.md).

## Later

[The cost of the level mix](level-mix.md) has the next round: a new layout for a day, cut slices, peaks by machine, and holds. It also lists what is left.

A level whose first slot, or a hold that reaches into it, lies before the oldest kept day is refused as expired. Answering would need readings that are gone.
