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
| `deriv`, `predict_linear` | The exact samples' residuals are orthogonal to time, so only the doubts tilt their line. Cauchy–Schwarz bounds that |
| the rest | the aggregation of the same name, with a possible point for each slot of a hole |

A gap is taken as "up to c readings", not "exactly c". That is looser, and lets gaps, tails and a subquery's points share one code.

## Memory

Steps are independent, so a range is cut into stretches of at most 4 million points a leaf, and only the result is kept. A week of
hours for 40,000 machines is 6.7 million points, and a month would pass the native limit. The price is the labels, which each
stretch makes again.

## Speed

[The figures](../docs/performance.md#expressions) fall in three classes.

- **Aggregated first:** the scan's speed. The operators see 300 series. Busy machines make the ratio rough: a run ten minutes
  earlier gave 32 to 154 times for these rows, against 45 to 201.
- **A point for each machine:** the native answer is 56 bytes a cell, and was decoded on one core, which was 120 ms of a wait of 250 for
  1.7 million cells. It is now decoded in pieces. What is left is the scan: a level by machine sweeps every reading between
  the steps, and takes 0.8 s of processor time where `over=last` takes 0.2 s. At one instant, a third of the time
  goes to labels, which pass from a machine to a map and back to the machine.
- **Every reading** (`rate`, `delta`, `deriv`): they cross the network and are spelled out on one core. The remedy is to reduce on the replicas:
  first, last, their times, the count and the sum of resets are enough for a complete window. That needs new kernels, and was not built.
