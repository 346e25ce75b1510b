# Bounds without a visit to the holes

Commit deaa759. The design that lost, a visit to each hole, is whole at 9872232.

## The problem

An `over` question added each source that a hole touched by itself: it went down the source's tree, sorted its holes into buckets, and
did the arithmetic of bounds in scalar code. Over 90 days that is 13 million gaps, and with daily buckets nearly every source is holed in
every bucket, so the vector path for complete sources had nothing left to do. In a profile of `BenchmarkMix` at a452bc4, holes were 30% of
a 90-day question and 22% of a week at an offset.

## What was chosen

**Nearly every hole can be seen in the readings.** A lost reading leaves a gap with as many readings as slots. Where a source has only such gaps, and
no pause, what is missing from a bucket is the slots that it touches less those with a stored reading. The scan already has the
count. It lacked only the two slots that the bucket's edges cut, and the sweep gives those as two masks an edge: who has a reading in the slot
before the edge, and who after it. The bounds of 64 sources then come from one pass.

So the timeline is asked the opposite question: where is this source *not* regular? An anchor's time less a period for each reading taken, its drift, stays the same
through readings and full gaps, and rises with a pause, a tail or a loose gap. Each node of the tree keeps its last drift and since when that has
held. A week of a usual source is then answered by the root. Only the buckets that an irregular stretch touches go the old way.

After a site returns, and until its backlog is in, bucket after bucket has the same lanes empty. Their cell is made once and reused.

## Options that were not built

- **A cached layer of holes for each page and day,** checked against stamps as totals are. It would cost memory, warming and invalidation for what the readings already say.
- **Totals with a correction for holed sources.** A mean needs a holed source's own sum, and nearly every page has a holed lane in every hour. So every edge would still be decoded.
- **Remembering each source's totals at the slots of a dashboard's edges.** It would make a week at an offset nearly free, but only for a repeated grid.

## What it gained

By itself it was not measured on a quiet machine; [sweep.md](sweep.md) has the figures of both changes together. On a busy one, 90 days went from 692 to 635 ms and
a week at an offset from 437 to 324, in single runs. In later profiles, holes are 4% of a week at an offset, and 22% of 90 days, all of that for the 1.6 pauses
that a source has in that time.

## What failed

**A wrong answer reached main for twenty minutes.** At the same time, days of format 1 had begun to be scanned from their running totals. Those outlines give a bucket's count, but say nothing of the
slots that its edges cut, so an empty mask read as "no reading there", and a cell could show one missing reading too many. The test that opens the released samples failed one time in
five, since it races with their conversion. The store's own tests compared counts and values, but not the masks. They now do, for both formats, and outlines mark their columns as unknown (30b9cc5).
The lesson is that an absent bit was given a meaning, so every other way into the table had to be found.

## Summaries: only whole hours are kept

With the cheaper scan, the question was whether summaries still win. `BenchmarkMix -mix over`:

| a week of every site, on the hour | ms |
|---|---|
| by the scan, on a busy machine | 181 |
| from warm summaries | 52 to 76 |
| making the summaries when first asked | 210 to 250 |

They win by more than 100 ms on a twentieth of the questions, which is several cores at the goal's rate. So hourly summaries stay, with their warming: about 50 s of processor time for the
whole headline archive. Summaries of other grids were made on demand, for three reductions at once, and were seldom used twice. They were deleted (8ba4d53).

Warming made each reduction in a pass of its own, and a stand-in keeps no old pages, so it read and decoded every old page six times. The six are now made together, from pages that the reader keeps for
itself (a57622b). Old pages also stay out of a cache that is nearly full. That was found from a count of misses, 146,000 on a node whose home shards have 16,000 pages, and was not timed by itself.
