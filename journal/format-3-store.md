# The store without a cache

[Format 3](format-3.md) lets questions scan parts where they lie. This entry is about what surrounds that: writing, merging, converting, and a cold disk.
All figures are from a shared machine with a load of 12 to 80 on 32 cores. Processor times of one program differed by up to a third between runs.

## One way to write a part

Flushes, merges, expiry, salvage and conversion each built a whole file in memory, in ways of their own. Each now gives only a list of sources and a function for one source's facts, and one writer streams that in the format in force.
A cohort that lies in one part alone is copied, so salvage is just a merge of the sound sources. Pages of format 2 are no longer copied but encoded again, since that format is written only during an upgrade.

Loading 380 million readings into three nodes, alternately with the last release:

| | processor seconds | MB a node |
|---|---|---|
| format 2 | 45.8, 51.9, 39.7 | 173 |
| format 3 | 40.2, 29.7, 35.9 | 211 |

**Finding a batch's groups** takes 102 to 122 ns for a slice and day (`BenchmarkPieces`, where all days have the same members), or 3 ms for the widest question. Members are interned, so a batch is matched once for all such days.

## A finished day must be one part

**A wrong guess:** only yesterday needed a quicker merge. After a load every day had two parts, since late runs waited for an hour of quiet, counted afresh from each start. That doubled a long question's groups and reads.

| rule | why not |
|---|---|
| merge a finished day with each late flush | a trickle rewrites it every ten minutes |
| merge it after a minute of its own quiet | a load would encode everything twice while it runs |
| **merge it once no finished day of the shard has had news for a minute, but only the first time** | |

Those were reasoned, not built. Yesterday is also merged hourly, and other days fall back on the hour of quiet.

## Descriptors

Beyond a quarter of the limit, the files opened last were opened anew for each read. Those are the newest, and this took 7 to 10% of the mix on three nodes. Now such a read takes the descriptor of a random other file.
Least-recently-used would miss on every file of a scan that is slightly too long, and needs bookkeeping at each read.

## A cold disk

| way of reading | processor ms a MB, two runs |
|---|---|
| 16 KB at a time | 2.5, 2.8 |
| 64 KB | 1.1, 1.2 |
| 1 MB | 0.68, 0.64 |
| in order, with the kernel's read-ahead | 0.48, 0.52 |
| `FADV_WILLNEED` | 0.42, 0.47 |

So a miss costs about 35 µs, and its bytes little. The first plan read ahead only the last eight days and the totals of the rest: 393 MB of a node's 2.5 GB, in 36 ms if cached and 446 ms if not.
But that leaves label questions and `over` questions to fetch all older days by the dearest way. A node's home shards are a third of its files, and about fit into its file cache, so it now reads those whole.

The first 500 questions against later ones, for 1,100 machines. Each is one run. The same ratio with a warm file cache, which should be 1, ranged from 0.8 to 1.9, **so this shows a direction at most:**

| read ahead | levels | `over` |
|---|---|---|
| nothing | 1.79 | 1.82 |
| eight days and totals | 1.85 | 0.88 |
| and home shards whole | 1.02 | 1.42 |
| the same, asked while all nodes still read ahead | 1.60 | 1.36 |

With 10,000 machines and 4 GiB a node, one run of levels gave 1.26, and 1.03 with the file cache. Like the first three rows, it began once the nodes had had time to read ahead.

### Long scans

What does not fit is still read by the question. When two neighbouring days have both waited for the disk, the scan asks for about the same bytes of the next 16.
One waiting day is not enough, or the tiles at a range's edge would be fetched for all days. Processor ms and MB read, for 89 days with an empty file cache, in three runs or six:

| | one machine | `over` by site | a level by label |
|---|---|---|---|
| one read after another | 42 to 84; 4 | 210 to 314; 25 | 184 to 248; 29 |
| one stretch of each body ("Ask the disk for the next days of a cold scan together") | 24 to 46; 8 | 206 to 230; 127 | 160 to 242; 133 |
| **each stretch that was read** | 28, 36 and once 200; 6 | 162 to 194; 28 | 126 to 134; 31 |

The wait fell by about a third. The run of 200 ms was not explained.

## Conversion

A node converted 4.6 billion readings in about 220 processor seconds, or 48 ns each. That is 21 minutes of one core at full size, against the 15 guessed.
Reading and writing take two fifths of it, comparing a third, and the audit a quarter. The folder grew by 21%. No question failed, and 7,600 answers during and after it were right.

Growth could fill a disk and stop its writes. So conversion pauses at twice the room at which a node calls its disk nearly full, and does not wait for a write to fail.

## Memory

With 18,000 sources and 90 days the live heap was 76 MB, of which timelines had three fifths, and the parts' contents 3 MB. That scales to about 400 MB at full size, before the head and requests.
A heap that always doubles would take the file cache's room just when a backlog fills the head. So it doubles only up to a quarter of the node's memory, and grows by half beyond. What that costs in collections was not measured.

## Left out

- Contents stay in memory once read, also beyond 100 days.
- The scrub reads through the file cache, and may push out what was read ahead and not yet used.
- A node reads ahead only at its start, not when it takes over a dead peer's questions.
- Merges run at normal priority, on one core, and hold up their shard's flush. They have since come to [give way to questions](reading-in-a-storm.md).
