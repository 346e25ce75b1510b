# Samples in the head and in the files

## The problem

[A scrape is one fact](series-storage.md), and its digest is the target's reading. The store knew only the digests. The samples had to follow them through every path, and meet three goals on a node
with 2.5 million series: 200 bytes of heap a series, 1.5 µs a sample for three copies, and a start in 3 s.

**Decision: the samples lie beside the digests, and nothing that handles facts knows of them.** They are in a target's head or in the same part's annex, and are joined to their runs by time.
Timelines, checks, the saved index, expiry and conversion did not change. [The manual](../docs/internals/format-3.md#the-annex) has the bytes.

## What differs from the plan

| | the plan | built | why |
|---|---|---|---|
| metrics | each in the part's index | in each band's directory | A part would keep hundreds of names in memory, and one site's flood of names would slow the shard's others. Opening a part now reads a byte or two for each target |
| checksums | one for each record | one for each 2 KiB | A node_exporter's metric has three series, and two thirds of all samples equal the one before. In a flush most records would be little more than their checksum |
| values | a record for each hour | lane by lane, in chunks of an hour | A merge holds one lane, and a filter skips lanes. One hour of an old day pays: it reads the lane's whole day, 0.3 ms for 256 series |
| times | the digests' | the band's own | A question reads no digests, which take six bytes a scrape. Even times take a few bytes a day |
| areas | for each lane and hour | the hour's last sample | With even scrapes the area follows from the sum and the last, and that also serves `over=last` |
| the head | changes from the row before | differences from a base row, as they are | Any sample is one bit count away, so a question reads one metric, and nothing is turned into decimals |
| totals | none | a level for each shared series | See below |

One reader joins a target's lanes of one metric from any parts and the head. Questions, flushes, merges and whole scrapes all go through it. A whole scrape is checked against its digest before it is given out.

## Figures

The data is 360 replies of a real node_exporter with 895 series, taken 2 s apart on a busy host and played as 30 s. True intervals have larger changes, so they will take somewhat more disk.
The host had a load of 40 to 80 on 32 cores, so times are high, and differ by a third between runs.

```sh
go test ./internal/store -run - -bench Scrapes -recording FOLDER
```

That takes in a day, with a flush after every 20 scrapes.

| | 64 machines | 256 targets of one series | 256 with 12 of 60 accounts | 8 with 500 short jobs |
|---|---|---|---|---|
| ns a sample: encode; decode | 18; 12 | 118; 253 | 24; 29 | 15; 13 |
| the head; the flush; all merges | 12; 29; 50 | 326; 458; 1,546 | 59; 90; 237 | 147; 144; 265 |
| heap a series before a flush, in bytes | 94 | 2,754 | 345 | 451 |
| disk, bytes a sample | 0.69 | 2.05 | 0.82 | 0.61 |
| a day of one metric, ms: every sample; hourly figures; levels | 104; 13; 176 | 1.8; 0.68; 0.027 | 27; 7.5; 0.56 | 143; 149; 231 |

The machines' metric is processor seconds, with 47 million samples. Neither it nor the jobs have stored levels. A scrape of one series bears the whole cost of a fact, and is far from the goals.

### Three nodes

Each had four threads, its folder in memory, and all 2.5 million series of 2,800 machines. A Go client sent scrapes as fast as they were taken.

| | measured | goal |
|---|---|---|
| processor time a sample, three copies, from HTTP on: ten scrapes in a request | 0.67 and 0.74 µs | 1.5 |
| one scrape in a request | 1.44 µs | |
| the most heap after a collection; the most resident memory | 76; 255 bytes a series | 200 of heap |
| a start after a kill, with 13, 51 and 105 MB of log | 0.4, 0.8 and 1.1 s | 3 |
| a start that has missed about 50 million samples, which come as facts | 6.3 s | |
| a wiped node with 740 MB, which come as files | 2.5 s | |
| another site's writes beside a flood of 700,000 new series a second: median; p99 | 2.4; 15 ms, against 2.6; 8 | |

The longest run had under three hours of scrapes, so a day's last merges are not in it. One node was killed under load, and then each of the others was wiped. Three sums stayed the same, and the one that was worked out from the recording was right.

**Two thirds of the log is lists.** It therefore filled after six scrapes, not twenty, and flushes took 39% of a node's time, and merges 20%. Lists that the log keeps only once are the next gain.
Facts cost a puller far more than files, since the giver reads every metric's table again for each target.

## Merges

Plain parts join an older one at a quarter of its size. That wrote a day's samples a dozen times or so. These four ran at once.

| newer parts must have | ns a sample in merges: machines; accounts; jobs | parts of today, on average |
|---|---|---|
| a quarter of the older part | 124; 409; 759 | 2.1 |
| as much as its samples | 76; 313; 591 | 3.2 |
| **twice that** | 64; 252; 496 | 4.2 |
| three times | 57; 207; 400 | 4.8 |

Plain streams in the same shard pay for it, with twice as many parts of today. A band without late scrapes is copied.

## What large files broke

A shard's day used to have a few megabytes, and may now have gigabytes. These were found by reading, and not by a failure.

- **A merge held the lock that flushes need.** It is now a chore, as a conversion is, and a stop ends it.
- **A pull held each file in memory,** for eight shards at once. Large ones now wait on the disk. Such a file gets its serial only when it is installed, or an index that was saved meanwhile would seem to cover it.
- **A reply of facts read a week at a time.** It now goes by the target's widest scrape.
- **Reading ahead** would have filled the file cache with metrics that nobody asks for.
- **A merge holds a band's names of one metric.** 200,000 series of 16 KiB were within a target's quota. Long series now count as several.

## Totals: by the hour lost to by the slot

The plan had no totals, since questions group series by their labels. But the targets of a slice mostly share their series, so each series can have its own. Without them, a week of 20,000 targets with one series took 2 to 10 s, against 55 to 83 ms on plain streams.

Hourly totals came first, in the commit "Give each band of targets hourly totals of its series". They took 12 µs for a band's day, and served only sums on the hour with a hold of one period.
Levels take 27 µs, and serve offsets, peaks and long holds too. They add 1% to the machines' files, over what the hourly totals took. Counters get none: they have most of the bytes, and nobody asks for their level.

## Not done

- Values such as 123.45600000000002 take eight bytes whenever they change. That is only 0.025 bytes a sample of the recording, so they have no form of their own.
- The scrub checks every byte's checksum, but no digests: that would decode every sample, at 60 ns each.
- The annex is read by calls. The commit "Read samples through the mappings, and fill in even times faster" tried the mappings, and gained nothing beyond the noise, here or in whole questions by account.
  Its other half stays: hourly figures of 256 lone series went from 0.88 to 0.94 ms down to 0.48 to 0.63.
