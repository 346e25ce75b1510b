# Numbering data that arrives without numbers

CSV rows and Prometheus samples have times and no sequence numbers, so a step that is too long may be
a loss or a pause. The importer and the relay must say "unknown" there, and nowhere else.

The trials below used 33 public traces: 20 from the Numenta Anomaly Benchmark, and 13 graciously
provided by Bitbrains IT Services Inc. through the Grid Workloads Archive. All but one report every
5 minutes.

## A silence is a tail

Numbering by slot would turn every empty slot into a gap, which claims that a reading was taken. It
would also invent holes: the Bitbrains phases drift through a whole period in a month. So readings are
numbered consecutively, and a step of over 1.5 intervals begins a new epoch. On each of the 33 files
the number of tails equals the number of such steps, counted by a separate script, and every distinct
reading came back at its exact time.

## The declared period

Only the last of these was built. The figures for the others are arithmetic on the same files.

| period | readings that find their slot taken | `missing` for one absent reading |
|---|---|---|
| the usual interval | 6,968 of 15,604 in the worst file; any early step across a boundary elsewhere | 1 |
| the timestamps' resolution, 1 s | none | about 600, so bounds on an average are just the limits |
| half the interval, or the shortest step if that is less | none | 2, except in four files with early rows: 5, 6, 395 and 599 |

The price is that a period is fixed at the first import. After a tidy month, a month with rows
seconds apart is refused before anything is written. `--resolution` exists for whoever expects that.

With a finer period, a tail would begin half an interval after the last reading, and a day of perfect
rows would never be complete. So a row vouches, by a mark, for its cell of the usual interval, though
never further than the shortest step seen. Files that are cut by the calendar meet exactly at such a
boundary. A later file whose first row comes earlier than both is refused. The relay cannot see ahead,
and sends no such marks.

A wrong guess: that skipping a number is enough for an empty value. The gap then also covered the free
half-slot before it, and made the previous bucket incomplete. An end-to-end script showed it. Two marks
now pin each stretch of empty values.

### Why the default stays

`missing` in a tail counts slots, and a slot holds one reading. So the two complaints pull against each other: a period
that makes `missing` exact refuses any later row that comes early, and one that takes any later row makes `missing` large.
We looked for a way round, on the same 33 files.

| idea | result |
|---|---|
| the usual interval as the period, where the first file allows it | 28 files allow it, and get a `missing` of 1 for one absent reading. But any later step that is a second short can then be refused, and six of the 28 have such steps |
| the widest slot that happens to part every pair of rows | changes only the two worst files, from 1 s to 6 s and 1.5 s. It rests on where their stray rows fell, so their next month would probably be refused |
| a gap of n in place of the tail | claims that the readings were taken, and for the relay could not be corrected |
| marks that leave one unknown slot for each absent reading | claims to know within a slot when a reading that nobody saw would have been taken |

The first two trade a refused file for a tighter bound, and the last two give wrong answers. `missing` is an upper
bound, and a source that has been seen to report twice in a second could have done so in a silence too.

## Readings from before a source's start

A write token cannot backdate, so these cannot be saved at once. They used to be dropped. With the link up that was the first
reading of every agent, which declared its sources only after taking it; without a link, all that it took until the link came.
The agent now declares ahead of its first tick. What is still too early stays in the spool for a week, while the spool asks
now and then whether an administrator has declared the history. Keeping it for ever was not chosen, because the relay's first sample of every
source would be read again in each sweep of the spool.

## The usual interval

In the worst file, extra rows lie between the regular ones. Its median step is 162 s, which would make
3,703 silences where there are 4. The most common step is 300 s, so the importer takes that, and gets
all 33 files right. It prefers a half, third or quarter of that step if it is at least half as common,
because an interval that is too long hides losses.

The relay must declare a period at the first sample, before it has seen a step. It requires
`--interval`: no default is right for both Prometheus's 1 minute and the common 15 s, and one that is
too long fails silently.

## Importing again

The importer keeps no record of its own. It reads what the archive holds and writes only into holes,
which covers repeats, overlaps, any order of files and interrupted runs with one rule. An earlier file
needs the source to begin earlier. Declaring every source from 1970 would have made all earlier
questions incomplete, and moving `start` would change what a write without an epoch means. So a stream
has `history`, which moves only the beginning of its first tail.

## Speed

Reading was most of the time: 22 s for 1 GB of 5,000 machines, and 37 s for 1 GB of one machine. The
profile showed the same time being parsed 5,000 times, and the sort buffer growing again after each
spill. With those fixed, and splitting moved to a goroutine of its own, it took 6.6 s and 12 s. These
are single runs on a machine that was busy with other work.
