# Scanning: side by side, and not at all for dashboards that slide

## The problem

The headline run failed for want of processors. A bucket edge that no summary lines up with cost about
100 ns, the mix has over 100 million a second, and the profile was flat. In a scaled-down run, 86% of the time
was in scans.

Figures are processor ms for 10,000 sources, from `BenchmarkQuestions -machines 10000 -days 90` on one shared
AMD EPYC core. Old and new ran alternately, three times each.

| question | one source at a time (d9b5e83) | side by side (7a98dd7) |
|---|---|---|
| a week, hourly, at a new offset each time: `avg` | 128 to 166 | 105 to 110 |
| the same: `max` | 164 to 165 | 135 to 145 |
| the same, ending now and asked four times a second: `avg`; `max` | as above | 43; 53 |
| 90 days, by the day | 123 to 127 | 62 to 65 |
| 90 days, 70 odd buckets | 178 to 181 | 126 to 142 |
| one site, a day, 83 s | 14 to 15 | 14 to 15 |

## Side by side

A table now holds 64 sources for each bucket, so every step of an edge is a short loop over columns. Verified
directories stay in memory, gaps are counted from their packed form, and an extreme follows up to sixteen changes in four look-ups.

We budgeted 190 instructions an edge against 500, and expected 1.65 times. The first version gained nothing on the weekly
question: the compiler spilled most of one large loop's variables to the stack. Splitting it gave 1.3 times. What is left is
the loop over a chunk's changes, about 50 cycles for eight of them, much of which we put down to its mispredicted exit.

Go has no prefetch instruction. Reading one byte of each cache line ahead of time, for 64 hole trees at once, gave 3 to 10%.

## What we did not build

| option | estimate | why not |
|---|---|---|
| vector instructions | several times on the kernel | In Go 1.26 they need an experimental build flag or assembly, with a second copy of each kernel for other processors. |
| every recent reading expanded in memory, slot by slot | 10 ns an edge, at any offset | About 9 GB for one copy of a week, a second set of kernels, and a cold start after each failure. |
| changes stored as bit planes | no branches | About a third more bytes for `running_jobs`, and twice as many for `free_cpus`. |
| each source's finished row, slid along | a third of the cost | It must be invalidated by late data, as summaries are. |

## Memos

The dearest class ends now, and ten such questions arrive each second. Their edges creep through the same slots for 30 s.
A source has at most one reading in a slot, so at any edge inside it the source's count, total or extreme is either that at the slot's
beginning or that at its end. A memo holds both, and the time of the reading between, in a few packed lists. The edge then costs a comparison.

It is made by running the ordinary kernel at the slot's two ends, so there is no second kernel. It belongs to a page of an
immutable file, so it is never stale: late data is another file. Holes, bounds and reports are still worked out afresh.

Filling one costs about two scans. A page therefore gets one only after several uses of the same slots. Questions at ever new offsets fill none, and **gain nothing**. Nor do the rarer metrics and reductions, which are
what sets the class's p99. The gain there is a shorter queue.

At first every page got its memo at the fourth use, or at once if the slots before had had four. The headline then used 15 cores
and refused nothing, but the two heavy classes had a p99 of 0.9 to 2.3 s, 12 to 26 times their median. We had two suspects
of our own making. Every dashboard enters its next slots at the same moment, so all memos were remade within a second or two. And the
scheduler's estimates were those of the old code: extremes were rated at 3.4 times their cost, and waited behind everything else.
Since 51badcc each page has a turn within the slot at which it prepares the next memo, beginning from the end of the present
one, and 45cf366 corrected the estimates. We did not measure the two apart.

The first cache had one lock. Heavy scans run on niced threads, and with more threads than cores a weekly `count` rose from 70 to
103 ms, a tenth of it in `futex`. There are now 64.

## What untuned input showed

Every simulated value is a short decimal. A ratio is not, and is stored as raw floats, which were scanned one source at a time:
each of a page's 64 sources read and checksummed all its tiles again. An hourly sum took 156 µs a source-day, against 1.7 for `load`. A tile
at a time it takes 8.9. Floats still have no running totals, so one edge costs the whole day.

## When the files are not in memory

The full federation has more files than the machines have memory. With the file cache emptied, a question about 88 days of 10,000
sources made 20,000 small reads, each worker waiting for one at a time. Now a scan that meets a slow read tells the kernel all that
the batch still needs. Asking every time would double the system calls of a warm scan. Three nodes on six cores, three runs each, ms:

| question | one read at a time | reading ahead | warm |
|---|---|---|---|
| 88 days, an edge a day | 412 to 497 | 184 to 210 | 35 |
| the same, two edges a day, `max` | 811 to 1,002 | 347 to 433 | |
| 30 days, hourly | 292 to 324 | 212 to 266 | |
| one site, 88 days | 19 to 24 | 6 | |

## Left alone

A trial with mapped files in place of `pread`, three runs each, took the 90-day question with odd buckets from 134 to 142 ms to
112, 115 and 144, and did less for the weekly ones. That is not worth [what mapping costs](store-layout.md).

A source that is absent for a day shifts the pages after it. A batch follows the pages of its oldest day, so it reads 1.3 times the
tiles that it needs over a week, and 1.4 times over 90 days. That is about 4% of such a question.

## Long gaps

After a partition every source of a site lacks the same two hours, and each bucket in them took the slow path for holes,
source by source. Sources that lie wholly in a tail were already counted and folded together. The same now
holds for a gap that fills its slots, wherever it begins and ends. `BenchmarkQuestions/site/returned` with 20,000 machines went
from 13.6, 12.3 and 13.2 ms of processor time to 7.8, 6.8 and 6.4.
