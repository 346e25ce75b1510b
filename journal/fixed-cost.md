# What a question costs once its scan is nearly free

## The problem

With running totals, most of a small question is not its scan. The aims were a small level question for half of its cost at 448d370c, and a standing rule for 0.5 ms.
This follows [what a question costs beside its scan](answer-cost.md) and [serving a question](serving-questions.md).

**Two real faults were found in the way of PromQL, and a rule now costs about 0.7 times what it did. A small level question costs about 0.8 times, the totals included. That misses its aim.**
What is left is flat: no function has 3%.

## How it was measured

Three nodes held 20,000 machines and eight days of two metrics. They shared four cores of an AMD EPYC with the asker, on a host whose load was 40 to 190 on 32 cores. Repeats of one build differ by a third there.
So two clusters ran **at the same time**, one for each build, and got the same questions at a fixed rate: 500 small ones a second, 600 rules, or 150 panels. The rules and panels are drawn as the standing mix's, without its writes.
Two clusters with one build differed by 8%, so in a *duel* the builds then change places, and the figure is the geometric mean of all pairs. Times are processor time on all nodes, with the kernel and the idle share.
That asker checked only the status of each answer. The standing runs are those of `lacuna bench`, which found no wrong figure.

## Had the last fixes made questions dearer?

Not on an idle archive, as far as this host can show. In three turns, a small question took 1.09, 1.19 and 1.28 ms at 448d370c, and 1.25, 0.98 and 1.23 at faa65462.
Beside writes it stays open. The standing mix, on 10,000 machines for 24 s at 500 a second, took 2.67 and 2.87 ms against 2.90 and 3.48. But the host grew busier in the second turn, which may be all of that difference.

## All changes together

These include the first running totals, some of which were still being derived.

| ms, at the same time | 448d370c | f0bd2db6 |
|---|---|---|
| a small level question | 1.57; 1.54; 1.94 | 1.26; 1.21; 1.64 |
| a rule | 1.37; 1.51; 1.73 | 0.99; 1.08; 1.29 |
| a panel | 4.18; 4.75; 4.70 | 3.40; 3.88; 3.68 |
| in turn, with six askers in a closed loop: small | 1.14; 1.21; 1.14 | 1.08; 0.79; 1.02 |
| the same for a rule | 1.04; 0.88; 0.80 | 0.71; 0.55; 0.68 |

The short standing runs took 2.54 and 3.64 ms a little after f0bd2db6, the second while syncs stalled for a second. So they show no gain. In one profile of 2,650 µs, the scan was 780, and over half of that was
`over` questions. The writes took at least 300, and the scheduler with Go's monitor 480.

## Each change by itself

| change | gain | method |
|---|---|---|
| **An expression's labels are looked for only until a slice has them.** Each request to `/v1/eval` had listed the labels of all slices, twice | 205 of a rule's 1,907 µs, and more with more sites | profile |
| **The JSON of an expression's value is written without reflection,** and bounds that equal the value copy its text. The library had also parsed each column again | 347 of a panel's 5,087 µs before. In the standing mix all that text is now 24 of 2,500 | profile |
| **Sockets are read and written by raw system calls** (`base/socket`). Each ordinary call woke Go's monitor thread, which then took the processor from any write that lasted | small 0.90 times, rule 0.91; all twelve pairs won | duel |
| **Goroutines are used again** (`base/warm`), for shares, calls and the replicas' jobs. That replaces growing each new stack beforehand | small 0.976 times, rule 0.969; two pairs of twelve were worse | duel |
| **The program's code lies on huge pages,** by `MADV_COLLAPSE`. A kernel may have put it there anyway, depending on how the file was written | 3 to 5% | four pairs with and four without, against a third build |
| **A usual report is spelled from its record,** after an opening that is made once for each machine | 4.1, 3.4 and 3.4 ms for 40,000 became 1.9, 2.3 and 2.3 | `BenchmarkText/reports`, in turn |
| **Terms are looked up only for machines that may have several.** One relabelled machine had made every `over` expression look up its whole slice | 60 of the standing mix's 2,500 µs before | profile |
| Two timers fewer, and a short match is parsed without a job | too small to show | |

## What did not pay

| tried | result |
|---|---|
| **A sole request on the question's own goroutine** (d1e972f3, removed in f0bd2db6) | Small 0.953 times, rule 0.918, and all twelve pairs won. But nothing can hedge it, and a disk that hangs would hold the question for good. We kept the watcher |
| **Rounds of wide barriers at least 5 ms apart** (7964ce45, removed in 5663a442) | With twelve askers, a question's writes to sockets fell from 28 to 20 on six nodes, and from 86 to 68 on 24. Its time did not: 4.9, 4.9 and 5.4 ms became 5.8, 4.8 and 4.6 on six, and 6.0, 5.6 and 4.9 became 6.2, 4.8 and 5.2 on 24. Thread switches stayed the same, probably since each round's timer wakes a thread too. More askers, on cores of their own, were not tried |
| `TCP_CORK` around a reply, whose head and body leave in two writes | 1.002 times. The first write looked dear only because it is the one that wakes the client |
| A new profile for [guided builds](guided-builds.md), of these very questions | Against an unguided build: small 1.006 times, rule 1.010, the mix 0.985. The release keeps its profile |
| Polling loops that wake together, and a first look at a request only after 20 ms | A tenth fewer switches on idle nodes, and no gain in time |

A small question about the last three days already stayed on the asked node. Its barrier cannot be shared without waiting, since two seldom meet in one round trip.

## The roofline of what is left

These are shares of one profile each, with six askers in a closed loop.

| µs | a small level question | a rule | what would lower it |
|---|---|---|---|
| the scan | 370 | 170 | A quarter of the small one's is finding and packing listed holes |
| Go's scheduler, with its thread switches | 160 | 125 | A question makes about nine switches. The request, the barrier and its answer need three, and Go wakes a spare thread at each. The rest are the share's goroutine, and net/http's watch for a client that leaves |
| the barrier, on both nodes | 110 | 90 | Two writes and two reads are half of it |
| text | 100 | 15 | Two fifths of the small one's is listed holes |
| the reply's way to the socket | 80 | 45 | |
| reading and accounting the request | 70 | 60 | |
| PromQL | | 55 | |
| plan, routing and merge | 85 | 80 | |
| other, with idling | 125 | 100 | |
| | **1,100** | **740** | |

The messages and wakes alone are about 350 µs on this host. So 0.25 ms is out of reach while a barrier follows each question, and half of the old cost needs a scan, a text and a plan that are all three times as cheap.

On six nodes, a small question cost 1.3 times as much as on three at the same rate, and so did a site's week. Idling is about half of that difference at 500 a second, and the rest is the hop to a replica.
Every site's week cost 1.3 to 1.4 times as much, and its barriers are a seventh of it.

**A change of the inventory** makes every slice with a voided machine anew, with its index and its lists of sources, on every node. With some 20 voids that was about 70 µs of the standing mix's 2,500.
It grows with the slices that have voids. Keeping those slices from one revision to the next was not built.

## Each interface

Least of three runs, as a wait in ms, on the same archive. The week has 25,200 cells and 20,000 reports, and the machines' day 480,000 cells.

| | one site's hour | every site's week | each machine's day | a million readings |
|---|---|---|---|---|
| curl: JSON; binary | | 35; 27 | | 90 |
| curl: `/v1/eval`; the Prometheus API | | 32; 32 | | |
| the command before: table; CSV; JSON | 46; 55; 45 | 188; 131; 190 | 1,055; 915; 1,159 | 1,356; 577; 222 |
| Python, to a frame | 8 | 68 | 2,090 | 702 |

The command's formats were the worst. For the machines' day its own processor time fell from 0.89 to 0.58 s in JSON, from 0.84 to 0.48 in CSV, and from 1.08 to 0.95 as a table, with the same bytes.
A command takes 30 ms to begin, of which half is its parser of flags. Half of Python's time is `json.loads`. The Go client reads an answer at 445 MB/s, so 2,400 of the mix a second take under four cores.
It now reads an expression's value with the same scanner. Listing 20,000 machines takes a node 260 ms, and was left so.
