# How to store series: a scrape is one fact

## The problem

A machine has one series of each metric, so "running jobs by account and site" cannot be asked. A series cannot simply become a source: one that ends
would be a tail for ever, and one that is born during a cut would make `missing` grow. So a **target** is the source, and its **scrape** is what gets numbered.
That leaves two ways to store the samples, and [format 3](format-3.md) could not be fixed before one was chosen.

**Decision: a scrape is one fact, and it always carries its list of series.** Series are known only to heads and day files. Nothing about them goes through Raft.

## The trial

`internal/lab/seriestrial` is in the commit "Try two ways to store series, and long holds and floats in format 3" (e58aee3c). The next commit removes it.

| way | what it is |
|---|---|
| `sources` | Each series is a lane with an id in the catalog, and the target's reading seals the scrape. The facts, the log and the store are today's, unchanged |
| `lean` | The same idea at its best. Lanes have no timelines, numbers or times, and heads keep only changes. The catalog has four bytes a series, and equal names once |
| `scrapes` | A scrape is one fact. It has its list of series when that changes, and otherwise the list's hash |
| `listed` | The same, with the compressed list in every fact |

All use the product's log and codecs, and get the same requests. The last three write the same file, so only their real difference shows: a lane
names its series by an id in the catalog, or by a place in the file's own list.

| data | |
|---|---|
| machines | 118 scrapes of a real node_exporter with 895 series, taken 5 s apart and played as 30 s. Each series of each machine starts elsewhere in the recording. Counters have bases of their own, every machine has its own list, and a third have half the cores |
| accounts | 300 targets with 60 accounts each, of which about 12 run jobs at a time, for a week at 60 s |
| jobs | 24 targets with a series for each of 500 jobs, which last 5 to 64 minutes, for a day |

One scrape in 500 and one hour in 100 are lost. Every run compares all cells of its question with brute force: sums, samples and missing scrapes. None differed.
Times are processor time with the collector's, on a machine with a load of about 40 on 32 cores. Each is the median of three alternating runs, which mostly agreed within a third.

```sh
seriestrial -way listed -recording FOLDER -targets 4850 -scrapes 40    # FOLDER has the exporter's replies, as 000.prom and so on
seriestrial -way listed -recording FOLDER -targets 64 -scrapes 720 -flush 720
seriestrial -way listed -data accounts -targets 300 -scrapes 10080 -flush 1440
seriestrial -way listed -data jobs -targets 24 -scrapes 1440 -flush 20
seriestrial -data worlds
```

### Four million series, and a flush after 40 scrapes

| | `sources` | `lean` | `scrapes` | `listed` | goal |
|---|---|---|---|---|---|
| ns a sample: the origin | 55 | 20 | 12 | 15 | |
| a replica's log and head; its flush | 377; 48 | 51; 27 | 28; 25 | 32; 27 | |
| **the origin and three replicas** | 1,333 | 253 | 168 | **196** | 1,500 |
| heap a series, in bytes: before the flush; after it | 1,125; 576 | 129; 13 | 78; 8 | **78; 8** | 200 |
| bytes a sample: on the wire; in the log | 2.6; 9.2 | 2.6; 3.5 | 2.6; 2.6 | 8.0; 8.0 | |
| on disk: after that flush; in a file of six hours | 1.19; 0.78 | 0.89; 0.74 | 0.88; 0.74 | as `scrapes` | |
| a start, processor s: with an empty log; with 40 scrapes in it | 6.7; 57 | 0.06; 7.8 | 0.01; 4.0 | 0.01; 5.2 | a wait of 3 |
| through Raft | 11 MB | 11 MB | 0 | 0 | |

### Series that come and go

| | `sources` | `lean` | `scrapes` |
|---|---|---|---|
| accounts: ns a sample, three copies | 2,110 | 1,162 | 1,327 (`listed`: 1,457) |
| entries through Raft in the week | 13,790 | 13,790 | 0 |
| jobs: ns a sample, three copies, without Raft's own work | 3,848 | 2,110 | 2,071 |
| through Raft in the day | 34,188 entries, 52 MB | the same | 0 |
| heap after the day, for each series that is alive | 38,500 bytes | 9,500 | 61 |
| opening that day's folder, s | 2.2 | 0.7 | 0.02 |
| disk, bytes a sample, in one file for the day | 2.08 | 1.79, and 3.0 in the catalog | 2.18 |

A scrape of accounts has only 12 samples, so its own cost dominates. A list that changes in every scrape misses the goal of 1.5 µs in every way.

### Scans, in processor ms

| | `sources` | `lean` | `scrapes` |
|---|---|---|---|
| a site's panel: processor seconds by mode, 64 machines, six hours, 10 million samples | 51 | 52 | 51 |
| by account and site, hourly, a week: 37 million samples into 3 million cells | 394 | 126 | 126 |
| jobs by account and site, hourly, from one file for the day | 700 | 201 | 164 |

No way has a cache. Finding series in each file costs nothing that shows, which was the main fear about scrapes. `sources` has no hourly figures, which the others' files have.

## Why scrapes

- **On steady data it is close.** `lean` meets every goal too. The two come to nearly the same head and the same file.
- **Under churn it is not.** With lanes, 24 targets put an entry through Raft with nearly every scrape, and leave 113 MB a day in *every* node's heap until it expires.
  One site's job ids would so harm all sites. And no new series could be saved while the voters lack a majority, which breaks P7.
- **Lanes are only cheap once they give up their advantage.** `sources` leaves the facts and the log alone, and takes 5.6 times the heap that is allowed. `lean` changes them as much as scrapes do.
- **`lean` was flattered.** It has no votes or pulls, in which a seal must count only with all its lanes. Its catalog has no snapshots, terms or limits.

### Why every fact has its list

With only a hash, a replica that missed one fact cannot use the next. Offers, the log after a checkpoint, handovers and pulls would each need a rule for that.
The list costs 28 ns and 5.4 bytes a sample, which leaves the log smaller than today's 9.2 bytes a reading. A spool may keep a list once. So may a request that has several scrapes of a target.

## What to build

[Another entry](series-files.md) has what was built, and its figures.

| part | design | |
|---|---|---|
| the fact | A run of the target's source, with a scrape for each reading. A scrape is its samples' names, sorted, joined and compressed with zstd, and their values. A value is a zigzag varint of digits × 16 + places, or 15 and its eight bytes. It needs no other scrape | measured, but for the sorting |
| conflicts | The reading's value is 48 bits of a hash of the names, uncompressed, and the values' bits. The origin works it out. Timelines, rivals and repeats then work as they do now, and read no sample. It costs six bytes a scrape | reasoned |
| the head | For each target: its last list, a column for each series since the flush, and rows of a mask and the changes. Names are kept once for each shard, and dropped at the flush | measured |
| the flush | At least every 20 scrapes or so, for the start's sake. A node with 2.5 million series then applies at most 1.6 s of log, which its shards can share | scaled |
| the file | Groups of series, and a list of names for each metric, in [format 3](format-3.md#series) | measured in a simpler form |
| broken limits | The least and greatest sample, the greatest total and the most series of each target and metric, kept beside the timeline as a source's extremes are. That is about 11 bytes a series | reasoned |
| quotas | The origin counts a scrape's samples. Only a replica can count series over time, from its head and the day's lists | reasoned |

**Not measured:** HTTP, the network, votes, merges, late scrapes, pulls, and VictoriaMetrics on the same data. The goal leaves 1.3 µs a sample for them.
A day of jobs in one head cost 3.2 µs a sample, since its maps outgrew the processor's cache: a head's size must count its names.

## The rules for bounds

`worlds.go` takes three slots and three series. Each slot is a hole, a pause, or any scrape that the limits allow, and each value is absent, one of two numbers, or not finite.
For a level with a hold of two slots, and for each `over`, with each `across`, it checks three things. The bounds contain the result of every world that a state can lead to.
They narrow whenever a hole is filled. And they meet in a world. It does so for limits with a `total_max`, for negative values, for two targets with different limits, and for a broken `min`.

The first draft of the rules had two faults, and three sentences that could be taken in an unsound way.

| the draft | states with wrong bounds | steps that widen | the rule now |
|---|---|---|---|
| A value that is not finite makes its scrape count as a gap of one | 0 | 457,758 | **Only that sample is unknown:** a certain reading between the limits. Its scrape counts in `missing`, but is no missing scrape for bounds. Otherwise its finite samples count twice, once as stored and once as possibly absent |
| Each limit is infinite once it is itself broken | 387,158 | 393,918 | **A broken `min` makes `total_max` infinite too.** Samples of −2 and 4 keep a total of 3, and one of them is above it |
| Each missing scrape adds `max_series` optional series | 336 | 13,296 | Each of them may have a sample in *every* missing scrape of the bucket, and not only in the one that added it |
| `over=last` is unknown if a hole follows the last reading | 1,272 | 17,613 | That is the *series'* last sample. A stored scrape after the hole does not help if it lacks the series |
| A target's part of a sum is at most `total_max` | 92,098 | 0 | Only at an instant. It caps no sum of `over`, even of `last` or `max` |
| **all of those mended** | **0 of 12.6 million** | **0** | |

The other rules that it covers stand: a stored scrape that lacks a series proves it absent; a hole at an instant counts as `max_series` optional sources in place of all the target's series; and a known series may be lacking from any missing scrape.
A group that has no stored sample is among those checked, so one `unseen` series can stand for them.

**Only reasoned:**

- Renaming to `exported_NAME`, or dropping a label that agrees with a fixed one, can make two samples of a scrape equal. So a series is identified by its labels *as scraped*, and both count.
  Renaming is then done when a question is answered, and the store knows nothing of fixed labels.
- With no `max_series`, the mean across sources must be taken as its limit, which is the optional sources' own bound. The formula would give ∞/∞.
- The `unseen` series with the most labels that a group fits is unique. Its labels are those that the group's own targets fix, and any other that fits has a subset of those targets.

**Not checked:** intervals, gaps whose count is known, terms, retractions, and PromQL's joins, `topk` and `absent`.
