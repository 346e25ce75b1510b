# Old time costs no memory

Commits from "Keep old holes on disk, in volumes of the index" to "Reuse the memory of loaded holes". [Storage](../docs/internals/storage.md#old-holes) has the rules and the bytes.
Every run shared a host with a load of 35 to 90 on 32 cores, so sizes are sound and times are rough.

## The problem

A timeline had every hole of its source, and a start opened every part. `BenchmarkYears` has one shard at its full size: 2,085 sources, a 48th of a node's share. Times are processor ms, the range of three alternating runs.

| | 90 days, before | after | 183 days, before | after | 1,826 days, before | after |
|---|---|---|---|---|---|---|
| heap, MB | 5.18 | 5.18 | 9.08 | 5.89 | 79.5 | **5.83** |
| a start | 28 to 43 | 33 to 44 | 54 to 82 | 43 to 48 | 507 to 540 | **41 to 52** |
| a day's expiry | 205 to 236 | 66 to 98 | 460 to 503 | 96 to 105 | 4,717 to 7,576 | **107 to 120** |
| a pull after an hour away | 198 to 225 | 164 to 195 | 410 to 420 | 177 to 211 | 3,974 to 4,172 | **226 to 255** |
| its bytes, MB | 3.0 | 3.0 | 5.7 | 3.4 | 54.1 | **3.2** |
| 1,000 late runs, one by one | 3 | 2 to 4 | 3 to 4 | 37 to 56 | 4 to 7 | 42 to 46 |
| snapshots of all sources and time | 0 to 3 | 0 | 0 | 12 to 18 | 1 | 155 to 209 |
| the index on disk, MB | 2.8 | 4.1 | | | 55 | 83 |

So a node would have held 3.8 GB, and spent 25 s on a start and five minutes on each day's expiry. Nobody had thought of the pull. A replica that returns has a new gap in every source,
and so listed all its holes: 2.6 GB and three minutes for a node.

The heap is now 1.13 times that of 90 days. It was weighed with 98 days in memory. Those go from 92 to 108, which makes it 1.08 to 1.21 for the store alone, and less for a whole node.

## Options

Only the last was built.

| | verdict |
|---|---|
| Map the gaps' words from a file, and keep the trees | The trees are 3 of a gap's 7 bytes, and a failed read would be a fault in any code that touches a timeline |
| Work old holes out from the parts, for each question | That is what expiry did: about 2 µs for a source's day, or 140 s for the five years of 40,000 machines |
| [Month files](format-3.md#years-and-backups), with the holes that end in each month, beside the saved index | A hole that ends in one month may begin years before. So a file rests on all earlier ones, a late fact unseals its source from there on, and there are two kinds of index |
| **The index in volumes, each made from its own days** | Chosen |

The facts of any 16 days have a timeline of their own. Its holes between the first fact and the last are holes of the whole, whatever other days hold. The holes at the seams follow from each volume's first and last anchor.
So no volume rests on another, and the three rules of [the saved index](saved-index.md) hold for each. Sealing writes nothing: it is only the choice not to load a volume's inner holes.
Nor is there any code that takes holes out of a timeline. The sources are joined again from the files, as at a start, and the head is applied again, as after an expiry.

| choice | why |
|---|---|
| 16 days, not 32 | Memory would have had up to 124 days of holes, which is 1.38 times those of 90 |
| a summary of the sealed volumes | The outlines of 114 volumes are over 20 MB for a shard, which a start would read. The summary leaves out the oldest volume, so it outlasts 15 of 16 expiries |
| the last sealed hole stays in memory | A count of readings looks at the hole before its window. Otherwise each question about a machine without recent holes would read a volume |
| a confirmed fact waits if its volume fails | `Apply` cannot refuse. Reading the parts in its place would need a second way to load holes, from files that may have newer facts than the snapshot |
| nothing that is loaded is cached | The file cache has it, and there is nothing to go stale |

## On real nodes

`lacuna bench years --machines N --cores 2 --memory 0`, with the files in memory and 20,000 descriptors. 1,600 machines of one metric are 8.3 billion readings, which with three copies is what fitted. That is a 60th of a node's share.
Three alternating runs; "after" also has other work on the scans. No checked answer was wrong.

| five years | 160 machines, before | after | 1,600, before | after |
|---|---|---|---|---|
| heap, times that of 90 days | 1.98, 1.85, 1.98 | 1.12, 1.01, 1.12 | 5.5, 5.5, 5.6 | 1.17, 1.15, 1.19 |
| heap, MB: after a start; after the questions | 19; 21 | 11; 15 to 18 | 84; 88 | 18; 25 to 34 |
| a start's processor time, s | 0.45, 0.41, 0.38 | 0.24, 0.29, 0.26 | 1.38, 1.38, 1.51 | 0.52, 0.47, 0.44 |
| daily means by site, first wait, ms | 70, 79, 30 | 155, 170, 224 | 311, 1,369, 203 | 385, 537, 486 |
| their processor ms: first | 200, 250, 80 | 260, 220, 270 | 1,070, 910, 710 | 810, 1,350, 1,580 |
| again | 10, 60, 30 | 90, 90, 120 | 150, 260, 150 | 380, 230, 450 |
| 30-day peaks by site, first wait, ms | 231, 68, 50 | 149, 261, 152 | 273, 822, 276 | 363, 1,117, 446 |
| their processor ms: first | 500, 200, 150 | 220, 540, 210 | 1,120, 1,240, 1,170 | 1,170, 3,980, 1,490 |
| again | 110, 210, 110 | 180, 150, 250 | 830, 700, 590 | 800, 1,190, 800 |

**Questions about years became dearer.** They load what memory used to hold, at about 90 µs a source, and open what the start used to.
Peaks by the calendar's months, which are some 50 questions in a row, took about twice as long as those by 30 days.

**The wait of 2 s is met at these sizes, and not shown at the full one.** 40,000 machines are 25 times the sources in 6 times the files, on 24 cores, which have 48 s of processor time in that wait.
Means scale to 8 to 18 s, and should meet it. Peaks scale to 22 to 47 s, so they are at the edge even if their files are cached. No site here lay on several nodes, whose levels travel slot by slot.

### From a cold disk

Five years do not fit in a cache. So one node's home shards, 9,000 parts, were put on the disk and evicted before each start. A full node has 22,000, and about ten times the slices, on twice the cores.

| wait, s | parts opened one by one | 64 together, without reading their first bytes, and unmapped |
|---|---|---|
| daily means | 0.80, 1.01 | 0.30, 0.39 |
| 30-day peaks | 1.19, 1.56 | 0.84, 1.04 |
| 30-day means with `over` | 1.21, 1.58 | 0.43, 0.88 |

That scales to under 1 s for means, and to **about 5 s for peaks, which misses the goal.** A peak reads the totals of each slice and day. Each day's extremes would rule most days out, but only for a site of one slice,
and its upper bound rests on the holes. That was not built.

Reusing the memory of loaded holes took the snapshots of 600 days from 135 to 160 ms down to 65 to 78. What is left is a third reads and opens, and the rest unpacking. A bare copy would take about a 20th.

## What it costs the headline

An archive of 90 days seals nothing. `BenchmarkMix`, with 8,000 machines, before and after side by side: levels 4.40, 4.21, 4.83 ms against 4.49, 4.07, 5.01; `over` 8.42, 8.54, 8.63 against 8.48, 8.50, 8.67.
The outlines add 0.002 bytes a reading.

## What the tests found

The store's test keeps a twin that seals nothing, and compares holes, counts, digests and verdicts through late facts, power cuts, expiry and flipped bits.

- **A wrong count of readings.** I had reasoned that a window needs only the first hole that ends after it. But a count rounds its window up to whole slots, and may then need the next. A timeline now also knows which time it is true of, and stops the program if it is asked about any other.
- **A wrong gap before the horizon,** in one seed of 2,500. The mark that expiry leaves may lie after facts that came late, and one such order passed for joinable. Such a source is read from all its parts.
- **A replica that never caught up,** in the simulation. With a volume and one of its parts both unreadable it could not pull, and only a replica that had caught up could give a file up. It is now enough that both peers serve, as for a shard that cannot be opened.

Two bugs were planted. If late facts load nothing, 3 of 16 seeded worlds fail. If readers load nothing, 15 do. The simulation and the store's tests find both.

## Left open

- A salvage still verifies the whole shard, and makes all its volumes again.
- The holes that a task loads, 60 KB for a source's five years, are on no memory account.
- After a late reading's day has been merged, a start passes the summary over and loads that volume, until it has been made again.
- Targets' holes are sealed like any others, but years of series were not measured.
