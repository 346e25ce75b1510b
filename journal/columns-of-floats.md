# Columns of floats

A point of PromQL has 48 bytes: two bounds, a presence, a count of missing readings and what rounding has lost. Every operator took one point at a time, although nearly all points are certain and complete.
A point of a rate cost about 39 ns, and one of a level under `max` 46 ns, of which decoding was 2. [The earlier work](expressions-on-replicas.md#not-built-columns-of-floats) had guessed that columns would save under a sixth. That was wrong
for kinds of expression that it had not profiled: the panels that were held out were no faster than the peer.

## Method

`lacuna bench peers --exporters --machines 120`: three nodes, the peer and the client on four cores. The host had a load of 45 to 105 on 32 cores, and no counters of cycles.
For each change, the old and the new build ran side by side on copies of the data, were asked each panel in turn, and had their answers compared byte for byte. One panel's time differs by up to a third between askings.

The held-out panels were run only to report. To mend kinds and not panels, I wrote 16 more, of operators that the tuned set lacks: `and`, `bool`, `round` and other functions, `offset`, `label_replace`, `deriv`, `delta`, deviations,
and a top-k of a difference or a quotient. At the start they were 0.94 times as fast as the peer, like the held-out set. Below they are "the other kinds".

## The roofline

| for | the least | from |
|---|---|---|
| a sample | 2.3 ns | 1.8 to decode it, and 0.5 to find its digits |
| an operator on a point | 1 to 4.5 ns | one lane of its vector loop, which also finds what rounding has lost |
| a target | about 6 µs | finding its band, and checking and copying its bytes. A short range pays for the series' whole day |
| a question | 1.1 ms, against 0.56 in the peer | one series for an hour: 31% kernel, 21% waking and parking goroutines, about 10% allocation, 5% planning |

So a rate with one operator and an aggregation could cost 5 to 10 ns a point. A panel of under about 100,000 points is ruled by the last two rows.

## The design

**A usual point is its value.** `bounds.Column` has one float for each step. A point that is absent, uncertain, incomplete, not finite or −0 is a NaN there, whose payload is its place in a short list of whole points.
Two more lists have the least and the most that each value may stand for. They are written only once something has been rounded.

**A quick way may refuse any step.** A vector loop gives the results of which it is sure, and a bit for each other step. Those go through the function for single points, which is the only place that knows about holes.
So no rule about bounds is written twice, and the tests need only show that the two ways agree.

**An aggregation takes whole columns.** `bounds.Halves` keeps counts, exact sums, extremes or sheets of values for all steps together, and a sparse list of halves for the odd steps.
Its bytes for the asked node are the same columns. On a replica, a leaf hands its column to the operators directly, where it used to write rows and read them back.

| option | verdict |
|---|---|
| two columns of bounds for every series | Not built. It doubles the work for points that have no doubt, and presence and missing counts still need a place. |
| a second evaluator for complete data | Not built. With 1% of the machines dead, hardly a group is complete. |
| tracking what is lost only below a comparison or a subtraction | Not built. It would change answers, and in a vector the loss is a few instructions. |

The shortcuts for single points in place, and the halves for a single step, were deleted.

## Each change

Processor time in ms for 24 hours of all sites, against the build before all this work.

| commit | change | panel | before | after |
|---|---|---|---|---|
| 8d7761ad | columns through windows, arithmetic and aggregation; each step's time is made into text once; quick text for small fractions | a rate times 8 in a sum | 92 | 37 |
| | | `max` of a gauge | 152 | 74 |
| | | a quantile of a gauge | 298 | 116 |
| | | `stddev` | 612 | 153 |
| | | a count of counts | 830 | 292 |
| | | a join of rates | 615 | 282 |
| 0d39640b | comparisons, functions, set operators and the bars of a top-k on columns | a count of a filter | 132 | 52 |
| | | `round` | 147 | 34 |
| | | `and` | 79 | 28 |
| | | a top-k of a gauge | 44 | 24 |
| | | a join of rates | 495 | 178 |
| 22b474bb | native folds of close buckets decode once and slide; names of series stay between tasks | `avg_over_time` | 230 | 121 |
| | | `min_over_time` | 38 | 14 |

As geometric means over that range, with processor time in brackets, the three commits were so many times as fast as the start:

| | 8d7761ad | 0d39640b | 22b474bb |
|---|---|---|---|
| the tuned panels | 1.22 (1.31) | 1.32 (1.42) | not measured apart |
| the other kinds | 1.32 (1.36) | 1.70 (1.93) | 1.93 (2.14) |

Rules did not gain: 1.02. An instant has one step, so a column of it is no shorter than a point.

`stddev` and `stdvar` now add their squares in fixed point, so that the order of the series does not matter. Their last digit or two can differ from before. Every other answer had the same bytes.

## Every function, on one series for each machine

A first report showed that the held-out panels had gained far less than my other kinds. So I asked 86 more panels, made mechanically from the manual's table of functions, mostly of one series for each machine.
They were 0.72 times as fast as the peer: 0.52 for an hour of a site, and 0.95 for a day of all sites. With so few series, the costs of a question and of a target are nearly all there is. My 16 panels had more series than is usual.

| kind | times as fast as the peer | cause | change |
|---|---|---|---|
| a pattern for the metric's name | 0.22 | each target's metrics were all opened before the pattern was tried | it is tried first: 4.0 times as fast |
| subqueries | 0.3 to 1.1 | the inner points are spread out, and a rounded one slides three times | cuts are kept between series: 5 to 10% less processor time |
| `count_values` | 0.42 | whole points for each value | columns: 1.1 times |
| `sin`, `^`, and `exp` of large figures | 0.25 to 0.29 | about 1 µs a point to prove the last digits | none |
| deviations and slopes of a subquery of rates | 0.26 to 0.41 | rounded points leave the sweep | none |
| `timestamp` | 0.39 | two leaves and a join on the asked node | none |

## What gained nothing

- **Waking the idle cores at once** for questions about targets gained 2 to 5%, and a short first turn lost 1 to 4%. The first was kept. On this host no core is ever idle, so a woken thread stays on its waker's core. A quiet host may judge otherwise.
- **A tight first pass over a rate's windows,** with divisors kept between series and the rare cases in a second pass: 1.00 times on seven panels of rates, though the profile had given that loop up to 12%. It was not committed.
- **Skipping the search for a series' extremes when its falls add up to 0** would have been wrong, since falls can cancel.

## Beside the peer

How many times as fast as VictoriaMetrics at the plain address, as geometric means of waits. The start was run once, just after the three runs of 353200db. The host's load was 30 to 45 when the first two began, and 175 to 280 for the others.

| | tuned: the start | three runs | held out: the start | three runs | the aim |
|---|---|---|---|---|---|
| a site and all sites, on new steps | 1.39 | 1.83, 1.84, 1.67 | 0.96 | 1.13, 1.24, 1.36 | 2 |
| the same, by processor time | 1.58 | 2.15, 2.18, 1.72 | 1.11 | 1.37, 1.50, 1.51 | |
| of those, an hour of a site | 0.97 | 1.15, 1.16, 1.02 | 0.71 | 0.74, 0.76, 1.11 | |
| of those, a day of all sites | 1.72 | 2.58, 2.54, 2.22 | 1.12 | 1.38, 1.57, 1.57 | |
| sliding | 1.73 | 1.82, 1.81, 1.83 | 1.13 | 1.07, 1.14, 1.21 | 1.5 |
| rules | 1.21 | 1.22, 1.31, 1.24 | 1.06 | 1.08, 1.04, 1.05 | 2 |
| look-ups | 0.45 | 0.40, 0.50, 0.50 | 0.62 | 0.57, 0.54, 0.78 | 0.5 |
| the worst panel on new steps | 0.25 | 0.29, 0.41, 0.39 | 0.20 | 0.15, 0.22, 0.22 | 0.5 |

So only panels on new steps gained, and the aim of 2 is missed. One machine's day is above [its earlier figures](exporters-benchmark.md#after-the-changes) in the start build too, so that is not this work's gain.

The first report, of 06e1e8ba, had 1.82 for the tuned panels, and 1.05 and 1.17 for those held out, against 0.90 for the start. A report names its worst panels, and a search once showed me two held-out expressions. No change was made for any of them.

## What stands in the way

| what | measured | what would remove it |
|---|---|---|
| the fixed cost of a question | An hour of a site, with one series for each machine, takes 2.1 ms against the peer's 1.1. Making and folding points is under a fifth of that. | no barrier and no second node, which the promise of exact answers needs |
| opening each target | A rule for a metric that no target has takes 2.7 ms against 0.6, since each target's band is read to show that. | an index of metrics for each shard, which is a new format |
| no hot spot in light panels | Over all panels of an hour, system calls have 12% of the time, copying 5%, and no other function over 1.5%. Making points is 41%. | many small changes |
| decoding | 24% of heavy panels of rates. Turning the floats back into digits is another 8%. | a decoder that gives the digits |
| the result | It still has whole points. Reading, counting and splitting them is about 7% of panels with many series. | columns up to the encoder |
| look-ups | 2 to 3 ms against 1. A quarter is sifting bands, and the rest is the fixed cost. | as in the first row |

**There is still more than one way to evaluate a window.** The sweep takes windows without doubts, and the caller those with. Streams have gists, and native questions their folds.
The asked node can still evaluate all operators by itself, which an upgrade needs. It now does so with the same columns. `query/expr` grew by about 1,750 lines, so the aim of breaking even was missed again.

**Without AVX-512,** arithmetic takes one point at a time. With those instructions switched off in both builds, a day of all sites was 1.22 times as fast as before on the tuned panels, and 1.55 times on the other kinds.
At first some panels of rates were a fifth slower there, so their division has a plain loop too.

## Checks

- `TestAnOperatorOnColumnsGivesWhatItDoesOnEachPoint`, `TestAQuickFunctionGivesWhatItsWayForSinglePointsDoes` and `TestHalvesGiveWhatTheirPointsDoOneByOne` compare the quick ways with those for single points.
- The comparisons with Prometheus's engine passed with `LACUNA_EXPRESSIONS=3000` and `-untidy-seeds 20`, with and without holes, and so did the tests that late scrapes only narrow an answer.
- 6,500 drawn expressions on a fleet with holes gave the same bytes as 4fd1e827, but for the last digits of deviations. Bounds were not compared with 448d370c again.
