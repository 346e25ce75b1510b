# Summaries

## The problem

"Every site, hourly, for a week" covers 806 million readings, 6.7 million source-hours and a million
gaps, and has a goal of 100 ms while ten such questions arrive each second. Late data can land in any
hour of 90 days, and it changes the counts of every hour that its gap touches.

## Which levels

Processor time for that question with reports, in JSON, for 10,000 sources on a shared AMD EPYC
(`BenchmarkQuestions` at commit 468733d). Multiply by four for the federation.

| Level | ms |
|---|---|
| No summary fits: the hours are at an offset | 191 |
| The store's totals for each source and hour (measured by grouping on a label) | 96 |
| Finished cells for each slice and hour | 28 |
| The same, `detail=summary` | 13 |
| Making those cells, on a first asking with nothing warm | 139 |

We expected the store's hourly totals to be nearly enough. They only halve the cost: each source-hour
must still be folded, and each gap turned into bounds. So there is a second level, which holds the
mergeable cells of a slice, 24 to a page. It serves any grid on whole minutes with a step of five minutes
or more, when a slice is selected whole and falls in one group.

It lives only in memory, in a bounded cache. A cell is used only if the store's change stamps for its
hours, the slice's members and their broken limits are what they were. So it needs no format, no repair
and no timer, and a wrong guess about what to keep costs only time.

## Kept up on write, or made on read

The same question with `detail=summary`, after some late readings have each landed in a random gap of the
week. One replica, 10,000 sources, ms of processor time for the writes + the query. The rival is
`BenchmarkRivalSummaries` in commit 82481be, run at 468733d. It remakes the changed hours after each
write, for all six reductions over time.

| Late writes between two queries | No cells | Made on read | Kept up on write |
|---|---|---|---|
| 10 | 0 + 102 | 0 + 9 | 12 + 7 |
| 100 | 1 + 89 | 1 + 20 | 118 + 8 |
| 1,000 | 7 + 85 | 10 + 78 | 1,470 + 9 |

Upkeep on write makes each write over a hundred times dearer, on three replicas, to save the query at most
the cost of one plain scan. Bounds cannot be updated by adding a difference (a minimum cannot be
subtracted), so each write means a pass over the slice. In a storm the same few hours are written hundreds
of times, and made on read they are paid for once. We chose on read.

Its weakness is the first asking. A background pass every few seconds removes that: it asks the hourly
question of its own shards, with time that no query wants.

## What to keep warm

| Version | Result |
|---|---|
| A cell for each pair of reductions; the default pair warm for 8 days (up to commit 78d1687). | Half of the benchmark's hourly questions use another of the 30 pairs, and half of them all end on any hour of the history. Making cells was 35% of a real-size run's profile. |
| One `Tally` serves every `across`; all six `over` warm for 8 days on all replicas. | 168 bytes a cell instead of 5 × 88. With 400,000 machines and no limit but the node's memory, it took 1.9 GB a node, mostly for hours before any source began. |
| Each shard has a home replica, where such questions go first. All replicas keep the default for 8 days; the home keeps the rest, then older days, as far as the room goes. | When a node died, its share was made on read elsewhere, for about half of the hourly questions. |
| The second seat keeps the same, after its own home shards, and questions go there while the home is down. Pages are packed. | Chosen. |

A page is packed a figure at a time, in 0, 2, 4 or 8 bytes a cell, whichever loses no bit. Counts, and the extremes
of whole numbers, take two. Unpacking is 5% of a warm question with reports.

The background pass used to look at every page every few seconds, and remade the hours that a storm was still
changing, for thirty pairs of metric and reduction: 4.4% of the mix's profile, for cells that were out of date within a second.
It now reads only the stamps of each shard and metric, and makes an hour once that has stood still for a pass.

The home was first taken to be seat number shard mod 3. Founding rotates the seats in just the same way, so
one node of three was home to every shard. It is now the first seat, which founding spreads evenly.
The second seats had the same fault: in a cluster of three or four, one node stood in for all of a dead node's shards.

## Totals

An answer's totals are not the sum of its cells, since a gap that may lie in either of two buckets counts
in both. Looking up each source's holes for the totals was half of a warm question. But nearly every real gap
fills its slots, and then the cells do add up. Each cell records whether that holds, and with
`detail=summary` a slice whose cells all say so looks at no source's holes. Reports still must.

A report also says how many readings are stored. Asking the store meant opening a page for every day, which was 4% of
the mix. But readings are numbered, so the holes on both sides of a time tell how many came before it, unless the time lies inside
a slot, or the stretch has both readings and pauses. The store now counts only those stretches. On three nodes
that shared six cores, the weekly question of 40,000 machines with reports went from 81 to 48 ms of processor time.

The Prometheus API shows no totals, and its windows begin inside a slot. It now asks for the cells alone.

## Ranges that end now

They fit no summary. [scanning.md](scanning.md) says what is done for them.
