# Running totals for level questions

**The problem.** Every wide question visited every source: its timeline, its head, and its place in each day's file. Two rounds of tuning had stalled there. Unflushed readings were added up again by each question,
and relayed data cost 6.7 times as much as plain data.

**The decision.** Each slice has [a record for each day](../docs/internals/storage.md#running-totals), in memory only. A write leaves a note, and the next question patches the records. They are derived at a start and beside the questions. [Stored totals](stored-totals.md) have since replaced that.

All figures are from a shared host with 32 cores and a load of 50 to 300, on which two runs of one program can differ by half. They are processor time, and single runs unless they say otherwise. Small gains are therefore known only from profiles.

## The design

| choice | taken | the other, and why not |
|---|---|---|
| Who patches | The question, after its barrier. The store keeps four changed spans for each source, however long nobody asks | The write. All three replicas would pay, for totals that only one is asked for |
| What a patch needs | Only the new facts. A sure level never changes, so a lane's levels are added where its old pieces were in doubt. Doing that twice does no harm, which settles every race with a snapshot | Keeping old facts to subtract them |
| Running over days | No. A record is one day, never changes, and is read without a lock. A question adds the days up | Totals since the first day. A late reading would patch every later day, and no day could be dropped alone |
| What names a record | Its day, and the set of its sources that are alive then. So terms, ended sources and parts of a slice need no rule | A record for the slice as declared, which each new machine would spoil |
| Corrections | Drop the days that they can alter, which reach through the hole that a new start or end cuts | Subtracting the source. Decoding one source's day costs nearly as much as deriving the slice's |
| Holes that are listed | From a snapshot of the store, which is used only if no write came since the records | A copy of the timelines, which would keep sealed holes in memory |
| An edge inside a reading's jitter | The store is asked, for about one edge of a slice in 60 | A copy of the jitter, which is larger than the record |

**Holds and intervals.** The bounds of a held source add up slot by slot, as pieces. Its counts do not: an interval hides one reading however many tails touch it, and a source's count is the lesser of its rows and its slots.
So a record lists each source's tails. One pass adds up their rows, and corrects the few buckets in which a tail of one slot touches two rows.

## Each step

`BenchmarkMix`, with 20,000 machines, 90 days of one metric and 8 of the others, and live writes. It has no HTTP. Each column adds to the one before. Other work on the fixed cost of a question landed meanwhile, and is in the later columns.

| ms | none | first version | sums by edge, and means without exact sums | AVX2 for pieces, and prefetching | at the end |
|---|---|---|---|---|---|
| every site, a week on the hour, mean | 33 | 20 | 16 | 17 | 13 |
| the same at an offset | 50 | 33 | 31 | 21 | 17 |
| the same, peak | 65 | 41 | 38 | 33 | 23 |
| 90 days, mean | 70 | 51 | 40 | 29 | 26 |
| 90 days, peak | 256 | 195 | 195 | 146 | 131 |
| by labels, mean | 23 | 31 | 21 | 21 | 19 |
| the mix | 10.0 | 8.4 | 7.2 | 6.4 | 5.5 |

The first version gave parts of slices records for any range. The second gave them none beyond two days.

At the end, one program took turns without totals and with them (`-totals 0`). The mix took 10.9, 9.1 and 8.7 ms without, and 6.1, 6.1 and 5.7 with: **1.5 to 1.8 times less, where 2.5 was wanted.**

| relayed data, 8 days, ms | tails from the timelines | tails in the record, source by source | in one pass |
|---|---|---|---|
| every site, a week at an offset, mean | 90 | 53 | 45 |
| the same on the hour | 68 | 42 | 29 |
| the mix; plain data took 4.6 | 21.5 | 15.8 | 14.3 |

`lacuna bench full --steps other-data`, with 8,000 machines, three runs of each program:

| ms | plain | relayed | every machine begins a term |
|---|---|---|---|
| 448d370c | 3.7; 4.2; 3.9 | 28.8; 28.2; 33.7 | 5.7; 7.7; 6.3 |
| with totals | 5.3; 4.3; 3.3 | 4.2; 6.9; 6.2 | 4.5; 4.8; 6.3 |

So relayed data is four to seven times cheaper, and costs 0.8 to 1.9 times the plain data. Plain data gained nothing that this host can show. Those runs still derived on the questions' path.

**Writes.** The note costs about 25 ns for each fact (`BenchmarkLiveWrites`: 42 to 61 ns without, 71 to 80 with). That is the store alone, without the log or the network. In a profile of the standing mix, all use of the totals was 5% of a node, and `over` questions 25%.

## Deriving

A record takes about 90 µs to derive, and 12 KB. A third of the time goes to the holes, a quarter to the files, and a quarter to encoding. 10,000 machines with five metrics have 41,700 records for 91 days, or 506 MB.

| option | result |
|---|---|
| Each question derives what it lacks (in main until 79f076ca) | It looked good on small archives. At full size the mix took 8.8 to 14.1 ms against 15.2, and a storm failed at 900 a second. Questions pick random weeks and metrics, so nodes were still cold after thousands, and again whenever one died |
| **At a start, and beside the questions** | Below |
| In the files | Not built. A record rests on declarations and on holes that reach other days, so a stored one needs a proof that it still holds. It would add about 6% to the files |

| 10,000 machines, 90 days, in a file system in memory; ms | the mix | small | a week on the hour | at an offset | by labels | 90 days |
|---|---|---|---|---|---|---|
| 448d370c | 7.0 | 1.1 | 23 | 24 | 23 | 76 |
| derived by questions | 5.4 | | 21 | 13 | 24 | 38 |
| derived at a start | 5.3 | 1.1 | 12 | 12 | 22 | 27 |

Questions by labels, which gain nothing, are then a third of the mix. A storm could not be judged on this host: at the lowest priority and a load of 200, a fifth of its requests failed, and no answer was wrong.

The processor time of the first questions after a start now includes all deriving, so its ratio to that of later ones has risen to 3.9 without the file cache, and 4.9 with it. The goal of 1.8 is missed. Only stored records could meet it.

## Parts of slices

A selection that cuts a slice gets records of its own. They must be derived from the tiles, and there are dozens of such parts in a slice, so all of them would not fit.

| a part gets records when it is asked for | days derived in 4,500 questions of the mix | ns a reading: some racks of each site | some machines of each rack |
|---|---|---|---|
| 448d370c | | 0.53 | 0.86 |
| never | 34,400 | 0.80 | 1.09 |
| the sixth time | 34,200 | 0.51 | 0.97 |
| **the second time** | 38,400 | 0.33 | 0.62 |
| at once | 77,800 | 0.34 | 0.39 |

Whole sites took 0.32 to 0.77 in the last four runs with the same code, so those columns are rough. Deriving at once made the mix's means by labels half as dear again. Lists of scattered machines gain nothing.

These were weighed, and not built:

| idea | why not |
|---|---|
| Holes and reports from the slice's record, and values from the tiles | Holes are 8% of a mean by labels, and the tiles 30% |
| A record for each kind of machine | Nine times the memory, which whole slices already fill |
| Lanes in the order of their labels | Each kind would be a group of its own, with vectors a fifth full for `over` questions |
| The whole slice less the rest | A tile has 64 lanes, so the rest costs as much to read as the part |

## What failed

- Patches first read their few readings with the store's general method, which opened each of the day's files. That was a third of a small question. A source now knows from when on its readings are all in the head.
- Cutting a relayed day's curve into pieces that fit the nearest cache gained nothing.
- The first measurements were in a file system in memory, where nothing is mapped and each read is a system call. They made the old way look twice as dear.
- I expected a piece to cost 2 ns in plain Go. It cost 5, and then half of that again for its bound.

## How it is checked

Test clusters and the seeded world **audit** each use: they work out the slice from its readings too, and compare every bit. `TestRunningTotalsFollowEveryChange` also compares whole answers with those of a cluster without totals.
Eighteen safeguards were left out in turn, such as each note, each kind of forgetting, and each check for a write in between. The random test caught ten. The other eight got tests of their own, which fail without them. Without patches, four of four seeded worlds fail.

## What is left

| | ms now | roofline | what it is |
|---|---|---|---|
| every site, a week on the hour | 13 | 5.8 | The totals are about 5. The rest is text, messages and planning |
| 90 days, mean | 26 | 7 | 17,000 records, each a few waits for memory |
| 90 days, peak | 131 | 25 | 49 million slots, in about seven passes of eight bytes each. One fused pass of 32-bit numbers would need a fifth of that |
| by labels | 19 to 51 | 3.7 | Tiles, as before. It is now a third of the mix |

[Later work](wide-questions.md) took on the first three.

No way of scanning could be deleted. Each still serves sealed time, unrounded floats, sources without a hold, and slices whose records are not there yet.
