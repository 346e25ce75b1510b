# Block encoding: scan speed against bytes

## The problem

Half of all questions use bucket edges that no summary lines up with. "Every site, hourly, a week"
at an odd offset has 6.7 million edges, and at each the store must know the sum of a source's
readings so far. Ten such questions a second on 24 cores leave well under 100 ns an edge. The other
goal, fewer bytes than any peer, pulls the opposite way.

## Options

Values only, 2,000 readings a source from the simulator, 500 sources, hourly sums at an offset, one core of a
shared AMD EPYC (Zen 4). Each cell is bytes a reading / ns an hourly bucket. The rivals are
`BenchmarkRivalEncodings` in commit e8669a3.

| | running_jobs | free_cpus | queue_length | load | disk_free |
|---|---|---|---|---|---|
| A. delta varints under zstd | 0.250 / 855 | 0.322 / 960 | 0.196 / 983 | 1.135 / 1,360 | 0.434 / 1,184 |
| B. run lengths, summed without expanding | 0.208 / 123 | 0.359 / 252 | 0.232 / 175 | 1.939 / 786 | 0.671 / 497 |
| C. chunks of 128, each with a varint summary (product in e8669a3) | 0.275 / 69 | 0.353 / 85 | 0.242 / 72 | 1.246 / 155 | 0.787 / 127 |
| D. chunks under a table of fixed-width rows (product in 9257582) | 0.285 / 67 | 0.366 / 63 | 0.263 / 73 | 1.251 / 60 | 0.814 / 62 |

Row D was timed later, with the machine busier: A then took 861 to 1,261 ns.

A is smallest on four metrics of five and 12 to 19 times slower than D: one weekly question would cost six
core-seconds. B is attractive on the one metric that the headline names and falls apart on noisy
ones.

C and D look alike here, and differ through the whole store (`BenchmarkFold`, ns a source-day, with reading,
checksums, gaps, and 5% of machines jittering):

| running_jobs | 83 s | 5 min | 1 h | 1 day | count of a week |
|---|---|---|---|---|---|
| C | 12,502 | 9,082 | 2,670 | 1,206 | 237 |
| D | 10,124 | 4,662 | 1,366 | 452 | 119 |

With C an edge late in the day walks 20 chunk summaries first, which is most of the cost of a 90-day
question. D reaches any chunk in one step.

## Wrong guesses

- We expected 30 ns an edge from C and measured 110 through the store. A mispredicted loop exit and bounds checks cost more
  than the arithmetic.
- We thought that jittered times were a corner. Decoding a whole day of them for 5% of the sources
  was half the cost of a daily scan. Times are now distances from a schedule in the same column
  form, so an edge reads two of them.
- D's first version was slower than C on 83-second buckets (15,300 to 22,000 ns), because it expanded every
  chunk and then summed it again. Between two changes the running total is a straight line, so a
  fine scan now visits each change once and finds an edge's line with a population count.

## D was not enough: tiles

The first headline run at the real size needed about 50 cores where 24 exist. The 90-day class alone wanted 18, because a
question with one edge a day still read, checksummed and parsed each source's whole day: 3.2 GB for `running_jobs`, and
13 GB for `load`, which at full size does not even fit in a node's cache. No tuning of a source-major block
removes that.

E, the chosen design, turns the day on its side. Sixty-four sources share a page, cut into hourly
tiles with a checksum each. A tile begins with fixed-width lists of each source's count and total so far, so an
edge reads one tile and nothing else. Extremes have sections of their own. The chunks are D's.

| `BenchmarkFold`, ns a source-day | sum, 5 min | sum, 1 h | max, 1 h | sum, 1 day | the same on `load` | count of a week |
|---|---|---|---|---|---|---|
| D (commit 9257582) | 4,662 | 1,366 | 6,626 | 452 | 1,146 | 119 |
| E | 4,586 | 1,450 | 3,453 | 110 | 134 | 51 |

We had rejected hour-aligned chunks twenty minutes earlier, reasoning that they only help on-the-hour
questions. That was the wrong way to see it: the gain is that time picks the bytes to read, at any offset.

We also hoped that tiles would bring an hourly edge from 57 ns to 35. They did not. What is left is spread thin: a
fifth in the loop over a chunk's changes, a fifth in reading and checksums, the rest in list look-ups and the write to the table.

A last round took hourly sums to 1,216 ns a source-day and hourly maxima to 1,884 (best of 30 runs, beside 1,415 and 3,498
before). Standard cells share one division for the whole tile. A cell's extreme is known and lies on one side of the edge, so
the shorter side is scanned first, and if it lacks the extreme the longer needs no visit. The profile is now flat.

Three larger ideas were costed and not built. A running total for each slice cannot serve an edge inside a slot, where
each machine's phase decides its side, and 15% of source-hours have a hole and need their own sum. Expanded totals
in memory would take gigabytes a node and help only sums. Reusing the last question's cells helps only
dashboards that slide one step size, and not a question that was never asked. A form of the last was [built later](scanning.md).

## What it costs

Bytes, twice. Whole parts, with numbering, jitter and checksums (`BenchmarkWrite`, bytes a reading):

| | running_jobs | free_cpus | queue_length | load | disk_free |
|---|---|---|---|---|---|
| C | 0.319 | 0.398 | 0.253 | 1.293 | 0.831 |
| D | 0.327 | 0.407 | 0.277 | 1.297 | 0.856 |
| E | 0.371 | 0.454 | 0.335 | 1.371 | 0.922 |

Even C was larger than zstd. So we miss the goal of fewer bytes than the best peer, and chose to: the waits are the main
job, and disk is the cheaper resource. `disk_free` suffers most, because one large jump widens its whole chunk. One value
that is no short decimal makes that source's day raw floats, which have no running totals. And a merge now
decodes every page that two files share, where D copied any source that was in only one.
