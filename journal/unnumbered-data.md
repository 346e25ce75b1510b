# Numbering data that arrives without numbers

CSV rows and Prometheus samples have times and no sequence numbers, so a step that is too long may be
a loss or a pause. The importer and the relay must say "unknown" there, and nowhere else.

The trials below used 33 public traces: 20 from the Numenta Anomaly Benchmark, and 13 graciously
provided by Bitbrains IT Services Inc. through the Grid Workloads Archive. All but one report every
5 minutes.

The sections up to "Speed" are the first design. "The second design" says what replaced its period, its gaps
for empty values and its one interval for a file. ["The third design"](#the-third-design) added a declared interval, and retraction.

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

A relay whose token may backdate moves a start back by itself, but only one that it declared. It first knew those in memory alone,
so after a restart earlier samples waited for an administrator; the story of samples in any order failed that way now and then. The spool now saves
the fact before it declares, since the reply can be lost too. That is a second write of each new source: for 200,000 of them the relay took
27 s of processor time instead of 21, and 4 to 7% longer, in two runs each on a busy machine.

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

## The second design

The first design failed in four ways. Five rows lost in a faster stretch were complete, because one interval judged the
whole file. A later file with rows 50 s apart was refused. One stray row made a lost one count as 599. And with levels, a
source without a hold is unknown between its readings. The aims, in order: never wrongly complete and nothing dropped; later
and finer data fits; level bounds no wider than the silent time; `missing` near the number that were due.

### No design gives all of it

`missing` is the most readings that a hole can take. So a silence in which `missing` equals the rows due cannot also take
finer rows later. Everything below is about where to give way.

| option | gains | loses | built |
|---|---|---|---|
| the interval as the period, and a new term for a finer file | exact `missing` and `coverage` | a term is for all of a machine's metrics, and cannot begin before a saved fact of any. An earlier or interleaved finer file does not fit | no |
| a period of 1 s, and one tail for each silence | any later file fits; exact `coverage` | `missing` is 300 for a row of 5 minutes, and `over` bounds follow it | chosen, and then given an interval |
| a period of 1 s, and a tail of one slot at each time that a row was due | exact `missing`; the hold keeps the level unknown from one such tail to the next | only those rows fit later; `coverage` counts one slot for each | ba11d25, for punctual rows |

At first the default took the third, and the figures below are with it. [It was withdrawn](#tails-at-the-ticks-were-withdrawn). It applied only where the rows on both sides keep one schedule to the millisecond, and at most 32 are lost. The claim
that nothing was taken between two ticks is then the one already made between any two rows. A longer silence is an outage, which is what
somebody fills from another collector, and what an availability report is about. The first design rejected such tails outright. What
changed is the hold: without it, a level question between two ticks would be complete.

A wrong guess: that these tails could be widened by the jitter seen nearby. With rows up to 500 ms late, `lacuna check` at once found
silences whose middle was complete. It was right, since the jitter of a row that nobody saw has no bound. That version was never committed.

The 33 traces, imported whole. "Unknown" is the width of the bounds of `then=integral`, over the width of the limits.

| traces | rows due | `missing`, first design | `missing` now | unknown ÷ silent time |
|---|---|---|---|---|
| 20 of NAB, mostly punctual | 675 | 1,437 | 1,962,015, of which 1,958,477 in the hourly file's long outages. Exact in 7 of the 9 with holes | 1.00 |
| 11 of Bitbrains, which drift | 1,238 | 2,474 | 372,220 | 1.00 |
| 2 of Bitbrains with extra rows | 8 | 3,974 | 15,319 | 6.2 |

So `missing` is worse than before wherever rows jitter or an outage is long. That is the price of the second aim, and `--resolution` takes
it back. `coverage` was within 0.01 of the share of time that was not silent, in every file.

Then about 2% of the rows were hidden, in runs of 1, 2 and 5, and the whole file was imported afterwards. In the first 31 files, each of 3,008 hidden
rows lay in a hole, and the second import restored the same `missing` as a whole import. In one file with extra rows, 5 of 321 hidden rows lay
in no hole, and so the second import was refused. Nothing shows that an irregular extra row was ever there.

Each trace was also imported by the first version and then again by this one. All 33 got a hold, and none a larger `missing`.

### Tails at the ticks were withdrawn

They gave up the second aim for the fourth, and made one figure wrong. A file of one row a minute that lacks 10 of 40 had a `coverage`
of 0.996, where the time that was not silent is 0.75. The traces hid that, because their long outages outweigh their short silences.

No choice of facts gives both. `missing` is the number of readings that a hole can still take, and `coverage` is the length of those same
slots. For both to be right, a slot must be an interval long, and then no finer row fits.

| option for a punctual file | why not |
|---|---|
| a gap of the rows due: exact in both | it claims `at_least` for readings that may never have been taken |
| the interval as the period, and a term when a finer or jittering file comes | refused once another metric of the machine has been imported past that time, and for any earlier file |
| a coarse term for each silence | 1,000 terms at most, and each seam costs every other metric a hold of unknown level |
| copy the source to a finer one when needed | deletes what is stored |

So a silence is one tail. What is kept of the ticks is that, between punctual rows, it begins exactly when the next row was due.
`missing` is then the silent seconds, and `--resolution` makes it the rows due for whoever knows that no finer file will come.
The real cure is a period that an administrator can make finer in place. Every fact stays true under a period that divides the old one,
but the store keeps its slots by period.

### The pace

Each step is judged by the 16 on either side. The evidence is lopsided on purpose. A faster pace taken wrongly costs a false hole, and takes 3
equal steps. A slower one taken wrongly hides losses, and takes 8: with half of all rows lost at random, 8 doubled steps in a row have a
chance of 1 in 65,000. The step at a change is the hard one, since 360 s after a pace of 300 s is jitter, and also five lost rows at
60 s. It counts as slow only if it is as regular as the slow side.

Steps of 2.2 s and 7.8 s in turn are two collectors, and a lost row makes 10 s, which is under 1.5 times the longer. So turns are matched
step by step. Steps of 60 s and 120 s in turn could be every third row lost, and are taken for that.

Judging costs about half as much processor time again: 3.8 s against 2.4 s for 3 million rows, on a busy machine.

### Empty values

An empty cell was a gap, which says that a reading was certainly taken. In a table of several series joined by time it is no reading, and
rrdtool writes one for a machine that was off. It is now the same as no row, unless the empty rows divide a step evenly.

### The relay, out of order

| option | verdict |
|---|---|
| hold samples for a while and sort them | no wait is long enough for a backlog, and it delays every live sample |
| an epoch for each sample, closed by a mark | needs no memory, but doubles the facts, and the store keeps each epoch |
| remember the stretches, and number a late sample into the tail between two | chosen. In order it writes what it did before. A late sample continues the epoch on its left or begins one, and a mark closes the tail on its right |

The same rule mends a clock that was ahead: the present is then a tail before a stretch in the future.

The relay's period is a sixth of the interval, not 1 s. It knows the interval, its live edge is always a tail that counts in `missing`, and
periods under 5 s are not served from cached totals. A sixth lets a sender go from 60 s to 15 s without a dropped sample. Where a slot still gets
two samples, both are left out. Keeping one was the old wrong answer: a maximum of 1, complete, for a true 90.

A run with real vmagent found what the scripts had not: its first scrapes can arrive out of order too, so the source was declared from the second.
The spool now moves such a start back, if its token may.

## The third design

The second gave up its last aim: on the traces `missing` was hundreds or thousands of times the rows due. Its argument was that `missing`, `coverage`
and the room for later rows are all measured in slots. They need not be. The period does two jobs: it is the grid on which facts are stored,
and it is the rate that a tail is counted at. Only the first is in the store.

| option | verdict |
|---|---|
| a period that can be made finer in place, the cure named above | not built. It is in every page, packed hole and saved index, and a reading would vouch for less of its old slot, so replicas would differ by order of arrival. It is no cure either: one row a second after its neighbour needs a period of a second at once, and a lost row then counts as 300 again |
| tails at the ticks (ba11d25) | withdrawn, as above |
| a ceiling on each tail, as a new kind of fact | exact for each silence, but a new stored format, and a finer file could not raise it |
| **an `interval` in the inventory, by which tails are counted** (93bdf59) | chosen. No fact changes, so any rows still fit, and coverage and levels are as before. It can shorten in place, as a limit can widen |

It departs from "`in_tail` is the slots touched" only for streams that declare it, and rests on a promise as the period does. The promise
is a guess: a source with a stray row could have had two in a silence. The bounds of a level, the default question, do not use it.

### How to count

| rule | fault |
|---|---|
| each tail's length ÷ the interval, rounded up | grows when a late row splits a tail: 3 intervals become 2 and 2. That breaks P4 |
| all the tails' slots ÷ the interval, rounded up | never grows, and needs only the tree's sums. But five tails of 0.6 intervals count as 3, so it is no upper bound |
| **the intervals that any tail touches, each once** | never grows among tails, and is a bound. One lost row off the grid counts as 2, and the holes must be walked |

Gaps were at first still counted by slots, which broke P4 in three ways. A gap that shared an interval with a tail added one. A window that cut a new gap
counted all its readings, where the tail had counted its own few intervals. And a retracted gap became a longer tail once it was filled.
Now `missing` is the most intervals that can be given an absent reading each, and a retracted slot is a tail's throughout. Whatever the later
holes allow, the earlier ones allowed, so it cannot grow. A shared interval goes to `in_tail`, which then cannot grow either.

No figure of a level depends on a count, so the cached totals serve these sources as before, and a pass over
their holes corrects the counts afterwards. That pass is the price. With an interval given to all 2,000 machines of `BenchmarkQuestions`, a warm week by
site and hour took 20 ms of processor time instead of 4.4 as a level, and 8 to 9 instead of 2 to 4.5 with `over` (single runs on a busy machine). Sources without one pay nothing.

The 33 traces, imported whole, and then with 2% of their rows hidden:

| traces | rows due | `missing`: first design | second | now | rows hidden | `missing` that they add |
|---|---|---|---|---|---|---|
| 20 of NAB | 675 | 1,437 | over 1,900,000 | 693 | 2,124 | 2,467 |
| 11 of Bitbrains | 1,238 | 2,474 | 372,220 | 1,300 | 896 | 1,250 |
| 2 of Bitbrains with extra rows | 8 | 3,974 | 15,319 | 54 | 481 | 943 |

Every row was stored, every hidden row lay in a hole, and importing the whole file afterwards restored the same `missing`. Unknown time was 1.00
times the silent time in the first two groups (1.08 in the worst file), 2.3 times in the third, and `coverage` within about 0.001 of the time that was not silent.

A wrong guess: that the interval alone would do for the third group. It came out as 1 s, and `missing` stayed at 15,318. Those files have a second
collector whose offset drifts from 1 s through the whole period. A step of 2 s after many of 1 s was called a silence, and so were steps of 226 s
between those of 74 s, as three times the shorter. Turns may now drift by a hundredth of their cycle, are no losses if they add up to the usual
step, and are counted by their mean step. What is left there are rows that the second collector really lacks, which "rows due" does not count.

Imported by the first version and then again, 31 traces got a hold and an interval, and a `missing` of 1,916 for 1,913 due. The other two stop, because the
first version had called the second collector's losses complete, and a hold would have made that trusted.

### Retraction

Every remaining wrong answer had one cause: a guess was saved as a fact, and later evidence had nowhere to go. That is a late sample or row in a complete
stretch, the late part of a sum, the first of two samples in a slot, the first samples of a rival series, and losses that were taken for a slower pace.

| option | verdict |
|---|---|
| refuse the evidence | the archive stays wrong, and Telegraf cannot even be told |
| a made-up machine that is a tail then | a question about the real machine misses it, and no lower bound moves |
| take the stream's hold away | all its past becomes unknown, and `over` questions stay complete |
| delete or replace the facts | repair compares holes, so a replica that missed it would bring them back |
| **a list of spans in the inventory, which count as tails** | chosen |

`missing` grows then, under a new inventory version. P4 is a promise for sources that keep their declaration, and this one has been shown not to. The
alternative is to keep P4 by repeating an answer that is known to break P3. A broken limit is treated the same way.

### Regular losses, and a cut cell

A file with every other row lost throughout is, byte for byte, a file of half the pace. Only evidence elsewhere in it can tell.

| rule for a slower stretch whose step is a multiple of a faster pace | verdict |
|---|---|
| always losses | 5 minutes and then 1 minute, an ordinary change, would leave the first part unknown |
| **losses if it is twice or three times, and the faster pace comes back** | chosen. A setting is seldom changed and changed back, and a hole can be closed later |

The hold spans such steps, or `--period` could not close them afterwards.

A last cell without a line end is as undecidable. Leaving that row out, stopping, or retracting it would each penalise every file that an editor
saved that way. So the importer stops on any sign of a cut, and otherwise names the row in its summary. The sign used to be a cell shorter than any
other, which one idle 0 defeats. It is now a length that is rare, and also a file that ends at a disk block, as a full disk leaves it.
