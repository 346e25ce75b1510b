# PromQL on the replicas

Every point of every series travelled to the asked node, which ran all operators on it. An expression of over 4 million points was cut by time, and each piece opened every series again,
so its cost grew nearly with the square of the machines. `/observed` evaluated everything twice. Panels took 1.9 times as long as in VictoriaMetrics, and 3.1 times at `/observed`.

## Method

`lacuna bench peers --exporters`: 120 machines of about 1,000 series, three nodes on four cores of a host with a load of 50 to 140. A change is measured from the commit before it to its own, in turn, three times.
Figures are processor seconds for the 32 panels of all sites over 24 hours, unless they say otherwise. Runs of one build differ by up to a fifth.

| change | before | after |
|---|---|---|
| `/observed` is evaluated once (at `/observed`) | 27.0, 27.0, 26.9 | 12.2, 14.9, 12.2 |
| operators and first halves run on the replicas, in one request | 8.5, 9.0, 9.6 | 7.9, 7.9, 7.6 |
| operators work on points in place, and halves keep points as bytes | 7.5, 8.6, 6.9 | 5.8, 5.7, 5.9 |
| fewer branches in `max`, top-k and the answer's text | 5.4, 5.2, 6.0 | 5.6, 5.6, 6.0: **nothing** |

So at this size the redesign gains only a seventh by itself. It is for size. With 400,000 machines of one stream, on the same three nodes, one run each. These two builds differ by other changes too:

| an hour at steps of 30 s | wait before, s | after | processor time before, s | after |
|---|---|---|---|---|
| `count(load > 60)` | 19.8 | 1.4 | 63.5 | 5.4 |
| `topk(10, load)`, whose answer has 40 MB of machines that may be among them | 18.8 | 2.6 | 50.2 | 7.9 |
| `quantile(0.9, load)` | 18.3 | 4.3 | 48.6 | 16.2 |

From 1,250 to 5,000 machines of exporters, the 32 panels of an hour cost 4.3 times as much together, and 30 of them 1.0 to 4.3 times. Two took 9.5 and 10.7 times in that run, and 4.6 and 3.8 when they were asked again by themselves.

Beside VictoriaMetrics, with the work on windows and on the store that came at the same time, these are how many times as fast Lacuna was, as geometric means of waits:

| | plain | `/observed` | the aim |
|---|---|---|---|
| panels of a site and of all sites, in three runs | 1.47, 1.50, 1.57 | 1.69, 1.73, 1.79 | 2 |
| the same, on the panels that were not used for tuning, in one run | 1.03 | 1.29 | 2 |
| sliding; and on those other panels | 2.38 to 2.59; 1.54 | 2.58 to 2.85; 1.73 | 1.5 |
| rules; and the other rules | 2.36 to 2.62; 2.11 | 2.25 to 3.01; 2.31 | 2 |
| the worst panel on new steps; and of the other panels | 0.34 to 0.41; 0.17 | | 0.5 |

The peer's times for an hour of all sites were twice those of an earlier load of the same data, for a reason that I did not find. So these ratios may flatter Lacuna.

## The design

**One evaluator, in two places.** A replica parses the part's text, compiles it with the asked node's compiler, and runs it for a batch of machines at a time. Its leaves take their series straight from `points`.
A second evaluator for columns would have had to repeat every rule about unseen series, ties and missing counts.

**What stays within a machine.** Each operator must keep apart the series that differ in `machine`, or in `instance`. A machine's terms are all on one shard, so the name needs no check. For `instance`, the asked node checks on the request's own
plans that every source fixes it, and that no two machines share it, with `site` if the operators keep that. Otherwise it compiles again, by `machine` alone.

**Halves.** Sums, counts and extremes travel as one exact figure for each group and step. A mean also sends its possible points, since a tally alone would widen it. Quantiles and deviations send every value without labels, at 9 to 11 bytes.
A top-k drops a complete point once k others certainly pass it, which changes no other point's rank or count. The asked node aggregates through the same halves, so the result does not depend on who had which machine.

**The way back.** If a batch is too large, a sum overflows, or the inventory never stands still for all selectors at once, the asked node evaluates the operators by itself, by stretches. That is also the way during an upgrade.
So the old code could not go, and this work adds about 3,300 lines, with `/observed` and sliding ranges, where it was meant to break even.

**`/observed`.** Each leaf notes the steps that lack something, and a subquery passes them up. The warning therefore names steps, and no longer counts series. It can also name a step whose figure no hole could change.
Comparisons still need what rounding has lost, to see ties, so losses are dropped only below operators that do not.

## What went wrong

- **A join's bounds depended on other machines.** A certain partner ruled out unseen ones only at steps at which some series of the other side was certain, anywhere. A batch cannot know that. Now it always does, and two certain partners give no point,
  since they would be an error. A replica that sees two hands the expression back, because Prometheus refuses them even if nothing matches.
- **Streams have two sources of points, and they differ.** For a stream's level, `points` counts fewer missing readings than a native question, and knows more often that a point is there. A choice by the sources' periods would let a new machine widen an answer.
  So the choice goes by the step alone, and the way back keeps it. On 40,000 machines, decoding took 0.57 times a native question's time at steps of 5 minutes and 2.2 times at 18, hence the limit of 10.
- **Waking idle cores at once** for small questions shortened heavy panels of a site by a quarter, and lengthened light ones by as much. Their sum stayed at 180 to 200 ms. The commit "Share even a little work on targets among the idle cores" has that.
  Waking them as soon as the first batch showed much work gained nothing either: 157, 228 and 183 ms against 152, 168 and 293. A quiet host may judge both otherwise.
- **Finding each source's machine through a map** took a fifth of an instant query at 400,000 machines, on one core. A question by itself now needs the map only where machines have terms.

## Not built: columns of floats

A point has 48 bytes. I expected that to be the main cost, but it was the copies: four closures passed each point by value. In place, in a batch that fits the cache, filters, joins and halves together take about a sixth of a heavy panel.
Columns could save part of that, and none of the rest. [They were built later](columns-of-floats.md), and saved more.

## Checks

3,000 drawn expressions pass the comparison with Prometheus's engine. `TestAnExpressionGivesTheSameWhereverItsOperatorsRun` compares both ways bit for bit. With holes, terms and broken limits, 1,465 expressions on streams were compared with 448d370c:
229 were narrower, and none wider. On series, 44 of 1,439 were narrower and none wider. That leaves out the counts of missing readings, and expressions that name an overruled label, since both had changed earlier. Against the commit just before this work, none of 1,787 was wider in anything.

## The roofline, and what is left

`max by (instance) (rate(…))` over a day takes about 310 ms of processor time, and 345 in the peer. Opening and decoding its samples is a quarter of that, and rates and maxima on plain floats would add little.
So the roofline is about three times as fast as today.

| share of heavy panels | what | what would remove it |
|---|---|---|
| 20% | opening targets and decoding samples | nothing simple |
| 15% | knowing what rounding has lost: the side of each quotient, three products for each rounded operand, and four exact sums for each rounded term | to track losses only below a comparison or a subtraction |
| 10% | memory for tallies, ranks and labels | tallies that a batch hands over without bytes |
| 5% | text | the peer pays that too |

A light panel takes 1 to 3 ms in both stores, most of it for the request, the barrier and opening the files. Half of the panels are such, so the geometric mean cannot reach 2 by evaluation alone. Native leaves, and parts inside a subquery, still go in requests of their own.
