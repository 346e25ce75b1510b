# The gap structure: holes in a persistent tree

## The problem

Every report needs a source's counts for a range, every write must be checked against what is known,
and gaps fragment: 10 million in one metric is normal and 100 million must work. Gaps are filled in
any order. A query needs a snapshot of 40,000 sources while writes continue.

## Holes, not readings

The first sketch kept the runs that are present. It fails for a source with a period of one second
and a reading every five minutes, which has a pause between every two readings. The list of holes
has no such cost, and it turned out to be the whole state of knowledge:

- A new reading either lies in a hole, where arithmetic on the hole's two anchors decides whether it
  conflicts, or it must equal a stored reading. So only resends read the disk.
- The same facts give the same holes in any order. Two replicas are equal exactly when their holes
  are, so repair compares digests of holes and never values, and needs no checksums by day.
- Values need know nothing of numbering, so a day's files can be added up in any order.

## Options

1,000 sources over 90 days, gaps inserted backwards, counts over 88 days; one core of a shared AMD
EPYC. The rivals are `BenchmarkRivalGapMaps` in commit e8669a3.

| | 250 gaps a source (10 million): bytes, ns a count, ns an insert | 2,500 (100 million) |
|---|---|---|
| plain bitmap | 32,784 · 2,281 · 62 | 32,784 · 3,030 · 11 |
| Roaring bitmap | 1,305 · 391 · 225 | 11,033 · 2,290 · 364 |
| sorted slice of runs | 4,136 · 263 · 61 | 41,000 · 4,680 · 278 |
| tree, first version: pointers, varint leaves | 2,800 · 2,181 · 2,858 | 28,144 · 1,913 · 3,239 |
| tree, chosen: children side by side, one word a plain gap | 2,320 · 879 · 3,006 | 22,513 · 1,213 · 4,009 |

We expected the tree to win this table, and it does not. Roaring is half the size and ten times quicker
to change, and counts faster until gaps are very many.

But the three rivals answer a smaller question: which slots are empty. They cannot tell a pause from a gap,
or hold how many readings a gap hides, or its epoch, so each would need a second structure keyed by
hole, which is the tree again. A bitmap also follows slots, so a period of one second makes it 30 times
larger. And none gives a snapshot without a copy, where the tree copies one path on change and a snapshot is six
words. Its count is the only one that stays flat as gaps multiply.

The slow insert does not matter at the real rate: there is one gap in 800 readings, so it adds about 4 ns a
reading. The live path never touches the tree, because the last tail is held outside it. Order does not matter much
either: a million one-reading gaps in one source, made and then filled, took 3.2 µs a fact
forwards, 3.3 backwards and 4.9 at random (`BenchmarkGaps`, first version).

## In memory, and not stored

Timelines are rebuilt from the parts at about 0.7 µs a source-day (`BenchmarkOpen`), so [they are now saved](saved-index.md).
Writing them at every flush would rewrite all history's gaps each time. Keeping holes only in the day
files would bound memory wholly, but every count would then stitch 90 days, and every late write would read files.
The price is memory that grows with the number of gaps inside retention.

## A bug that the twin found

Summaries are invalidated by the span that a fact changes. A mark that opens an epoch in the middle
of a tail changes no count of readings, so its span was empty, yet it turns one tail into two. The
test that compares every hour's counts with its stamp caught it.
