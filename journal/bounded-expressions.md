# PromQL with bounds

## The problem

The Prometheus API answered one shape: constants around one native question. Tried as a scheduler's author and as an
operator would, that was about a quarter of ordinary expressions. Askers did the rest themselves, and dropped the bounds.
Grafana's Math is worse than that: it pairs lower with lower, so a ratio is labelled as a bound and is none.

## Options

Only the last was built. The others were ruled out by argument, so they have no figures of their own.

| option | why not |
|---|---|
| Prometheus's engine on our readings, twice: holes filled low, then high | Sound only for operators that rise with every input. A difference, a filter and a top-k do not. It also fetches every reading, which takes over a hundred times the processor time of a scan |
| Its engine on pushed-down leaves, with expressions rewritten into a lower and an upper one | A product needs four corners and a top-k needs ranks, so the rewriting grows exponentially with depth. PromQL cannot say "possibly there" |
| Our own operators on intervals, its parser, and its window functions | Chosen. Label matching had to be written again, which random expressions against its engine check |

## What a point is

Bounds, a presence (absent, possible, certain), and two details that a test of every operator on awkward values needs:

- **May be NaN.** A silent site's utilisation is [0, n] / [0, m]. Without the flag, `ratio >= 0` would be called certain.
- **−0 is below 0.** Otherwise 1 / [0, m] would have to be (−∞, ∞) for every silent site.

The first `Point` had five fields. Go keeps only structs of up to four in registers, so each operator stored single bytes and
loaded whole words. Nesting the two flags took a filter and a sum from 111 ns a point to 25 (`BenchmarkFilterAndSum`, busy machine).

`sum` and `count` of series that are all only possible include 0, though Prometheus would then give no point. With the tighter 1,
a "certainly above 0" threshold on `count(x > 5)` would fire for a silent site.

## Two meanings of "certainly"

"The ten sites that certainly had N free CPUs" is not `topk` with the possible rows removed: one silent site with wide bounds can
push every other out of the certain ten. The scheduler wants the ten best guarantees. So there are two controls: `certain` drops
rows afterwards, and `bound` changes what a filter or a top-k compares.

Functions such as `lower(x)` would compose better, but Grafana's editor and vmalert parse the expression themselves and refuse unknown
names. A matcher passes through both. It names a bound **of the result**, not of its selector, or `-x{lower}` would be an upper bound
labelled lower. For the same reason it changes only filters outside any aggregation: `count(x{lower} < 5)` would be an upper bound.

## Holes in a window

| function | rule |
|---|---|
| `increase`, `rate` | With no negative values, inserting a sample never lowers the sum of steps, and raises it by at most the greatest value |
| `delta` | the first and last samples, times Prometheus's extrapolation, which lies between 1 and 1 + 2.2 / (n − 1) |
| `deriv`, `predict_linear` | The exact samples' residuals are orthogonal to time, so only the doubts tilt their line. Cauchy–Schwarz bounded that, until it [proved to widen](series-expressions-tested.md#bounds-of-a-slope) |
| the rest | the aggregation of the same name, with a possible point for each slot of a hole |

A gap is taken as "up to c readings", not "exactly c". That is looser, and lets gaps, tails and a subquery's points share one code.

## Memory

Steps are independent, so a range is cut into stretches of at most 4 million points a leaf, and only the result is kept. A week of
hours for 40,000 machines is 6.7 million points, and a month would pass the native limit. The price is the labels, which each
stretch makes again.

## Speed

[The figures](earlier-figures.md#expressions) fall in four classes. Those below are processor time for 40,000 machines, on a machine so busy that
the same program's varied by half from one minute to the next.

### Aggregated first

This has the scan's speed, and the operators see 300 series. Four runs gave 32 to 154, 45 to 201, 31 to 192 and 42 to 202 times VictoriaMetrics.

### A point for each machine

The native answer was decoded into 56 bytes a cell and a map of labels for each series, and the machine was then looked up again by its name.

| change | `count by (site) (x > 30)`, instant | the same, a week | `quantile(0.9, avg_over_time(x[1h]))`, a week |
|---|---|---|---|
| before | 270 ms | 5.5 s | 3.9 s |
| d902b4a | 110 ms | 4.6 s | 2.9 s |
| 0d7686d | no clear change | 2.7 to 3.7 s | not touched |

The first commit has four changes, timed together. Their shares of the profile before were:

- Points are made straight from the replicas' columns (`Service.Cells`): 50 ms of the instant, and 0.4 s of a week.
- A leaf makes only the labels that an aggregation above it needs (`prune.go`): 20 to 30 ms of the instant.
- Leaving out ended sources no longer lists every group when none can need one: 22 ms.
- A quantile sorts only the ranks that it can rest on: 1.1 s of its week, now 0.13.

The second asks for a machine's level at an instant as the peak of that instant. The store finds a peak without a sweep through the readings between steps, if
the hold is one period. `over=last` is cheaper still, but cannot tell a gap that certainly has a reading from one that may have none, so its bounds would be looser.

Stretches of 2, 1 and 0.5 million points were tried in place of 4, to spare fresh memory. The quantile's week went from 2.6 s to 2.0 and the count's from 3.0 to as much as 3.8,
both within the noise, so that stayed. What is left of a week is two thirds the scan, at about 250 ns for each of 6.7 million cells, and their way over the
network. The goal allows 140 ns in all. To reach it, the replicas would have to filter and count as they scan.

### Rates and deltas

They fetched every reading, and spelled it out on one core: 6.9 s for a day of hours, which has 115 million.

| option | outcome |
|---|---|
| the scan's last, count, least and greatest | Not built. Prometheus's extrapolation needs the times of the first and last readings, and a counter its resets |
| only the readings near each edge | Not built. It serves `delta` alone, and a tile of 64 rows is decoded whole anyway |
| a **gist** of each window, made on the replicas (`query/gist`) | Chosen: 0.5 to 0.8 s. On the whole federation, values and bounds equalled the earlier ones to nine digits |

A gist has the count, the first and last readings and, for a counter, the resets and the extremes. For `irate` and `idelta` it has the last two readings, and for `changes` and `resets`
their count, which took a day of `changes` from 9.3 s to 1.1. The holes come
with it from the same snapshot, so the rules for bounds are the same code as before. The gists of a machine's terms join. The price is that the extrapolation had to be written
again, since Prometheus's code counts the samples that it is given; the random expressions check that.

The replicas take a third of the time to decode the readings, at 1.1 ns each. That alone is half of what the goal allows, so reaching it needs a kernel that finds
resets in the packed rows, 64 sources at a time.

### Every reading

`deriv`, `predict_linear`, and the first value, quantile and spread of a selector's window still cross the network. All but the quantile could have gists too.
