# Windows that slide, and one way to evaluate them

## The problem

On [exporters' series](exporters-benchmark.md), `quantile_over_time` took 5 to 24 times as long as in VictoriaMetrics, and `predict_linear`, `changes` and `histogram_quantile` 3 to 11 times.
Only rates, deltas and slopes had a sweep. Every other window began afresh: its samples were copied, Prometheus's code ran on them, and then they became points of 48 bytes, to find what rounding had lost.

A range selector also had three ways to its result: on the replicas, from gists that travelled, and from readings that travelled. A subquery had a fourth.

Times below are processor ms of three nodes, for a day of 120 machines in 721 steps, from three runs in turn on four cores. The host had a load of 50 to 150, and **the same build varied by a third**, so gains under a fifth are not certain.

## One way

Every function of a range selector now goes to the replicas, and so does a bare range selector. That deleted 470 lines. Nodes of the last release still ask for gists, so the serving half stays, and a test asks as they do.

On a replica, and for a subquery, a `Sweep` takes all windows of a series that have no doubt. A `Caller` takes the rest one by one. **A point depends on its own window's samples alone**, never on the range that was asked for.
A test compares the two bit for bit. Replicas still take the rates of streams from gists where windows hardly overlap, since that copies no readings.

| on 2,000 streams, one run each | 448d370c | now, with the evaluation on the replicas too |
|---|---|---|
| `max by (site) (irate(x[5m]))`, at an instant; hourly for a day | 13; 81 | 10; 68 |
| `topk(5, changes(x[1h]))`, hourly for a week | 274 | 199 |
| `max(delta(x[6h]))`, a day in steps of five minutes | 1,351 | 717 |
| `resets(x[1d]) > 500`; `x[1h]` | 19; 34 | 22; 33 |

## How each slides

| function | what is kept |
|---|---|
| `changes`, `resets`; `sum_`, `avg_over_time` | running counts; running sums of digits, or an exact sum for values that are no short decimals |
| `min_`, `max_over_time` | two stacks: the peaks of the older part's tails, and one for the newer part |
| `quantile_over_time` | a sorted copy, in which one sample replaces another. If windows hardly overlap, the ranks are picked from each |
| `stddev_`, `stdvar_over_time`, `predict_linear` | sums of digits, their squares and their products with time, in 128 bits |
| `min`, `max`, `sum`, `avg`, `first` and `last` of a subquery | the same three times: for the values, and for each of their widest bounds |

Sliding sums of floats were not tried. Their rounding depends on where the slide began, so a cached step would differ from a fresh one. Sums of integers do not, and the one division is rounded correctly, whatever the number of places.
So those three functions round less than before, and their last digits changed. An answer with doubts bounds a deviation by half the range. A window that comes near that goes the old way, or its widest bounds could move outwards.

## Each change by itself

| change | question | before | after |
|---|---|---|---|
| **sliding** (c8ce6492), at `/observed` | `avg(quantile_over_time(0.95, x[1h]))` | 1,718, 1,703, 1,908 | 62, 64, 62 |
| | `predict_linear(x[6h], 86400)` | 1,260, 935, 1,298 | 48, 49, 45 |
| | `sum(changes(x[1h]))` | 96, 83, 91 | 10, 11, 11 |
| | `max_over_time(x[1h])` | 103, 87, 94 | 31, 31, 30 |
| the same at the plain address | the quantile | 2,619, 2,045, 2,325 | 703, 754, 777 |
| | the prediction | 1,114, 854, 1,210 | 95, 95, 97 |
| | the changes | 99, 89, 102 | 18, 19, 19 |
| **cheaper doubts** (056e72c2): a quantile ranks only the points that matter, an extreme takes two samples, and a long hole repeats its last result | the quantile | 906, 956, 1,006 | 151, 149, 144 |
| | `max_over_time` | 75, 85, 77 | 52, 53, 52 |
| in the same commit, a histogram's bounds are rounded in one direction each | `histogram_quantile` by machine | 1,171, 1,177, 1,086 | 714, 686, 727 |
| **no `math/big` for exact products**, and edges sorted once (c171327b) | the same | 519, 539, 513 | 326, 368, 372 |
| in the same commit, a rounded point is converted twice for a tally and not four times, and a factor of 1 does nothing | a mean of rates, joined with a name | 962, 902, 976 | 780, 784, 785 |
| in the same commit, levels are swept only around holes | `sum by (site)` of a gauge | 21, 24, 20 | 15, 17, 18 |
| **subqueries slide** (94235bf2) | `avg(max_over_time(rate(x[5m])[2h:2m]))` | 267, 253, 271 | 83, 81, 78 |
| | `avg(avg_over_time(x[2h:2m]))` | 189, 165, 161 | 84, 82, 84 |
| **the usual histogram in plain floats** (401e36cb) | `histogram_quantile` by machine | 317, 291, 320 | 178, 159, 168 |
| no unseen row without a hole | an hour of `sum(changes(x[1h]))` | 4, 5, 7, 7.7, 7.8, 4.6 | 4, 4, 4, 4.1, 4.4, 5.0 |

The rows do not join up, since the evaluation moved to the replicas between them.

I had expected holes to be cheap, with one scrape in 5,000 failing. But one failure lies in 30 windows of an hour, and a dead machine in hundreds. After sliding, they were nine tenths of the quantile.

`math/big` was reached whenever a short decimal times a float was exactly a float, such as 0.05 times a number whose mantissa is a multiple of five. Two products with their rests now show that.

The usual histogram allows for a few more last digits than the general way. That is safe only because an answer with doubts already leaves 4 × 10⁻¹² of each count, for Prometheus's evening out. A test checks the nesting.

## What gained nothing

**Short decimals without a division or a branch** (bd1fa7b8). Up to a quarter of all floats happen to be short, so I blamed mispredictions for the 50 ns of an exact product.
A quotient of whole numbers, which every rate needs, went from 25 ns to 14. Products, sums and other quotients moved within the noise, and so did four whole panels, in six runs each. It stays for the rates.

Ranking fewer points showed no clear gain for `quantile` across series: 724, 1,200 and 587 against 778, 1,138 and 404. Sending the points was most of that.

## The bounds

139 expressions were asked of 448d370c and of this build on the same data with holes: every function of a window on four kinds of series, subqueries, quantiles and histograms. Of 4 million figures, all had the same labels and times.
Only `predict_linear`, `stddev_` and `stdvar_over_time` differed. 251 figures moved by over 10⁻¹² of themselves, and by 6 × 10⁻⁸ at most. All of those were values of complete windows, and none a bound of an uncertain one.
A test holds the new values against rational arithmetic. One variance of a large counter was 212667.21360029318, and is 212667.2136.

## The roofline, and what is left

On plain floats with no bounds, a day of 500 machines was estimated at 270 ms for the quantile and 150 for the prediction. For 120 machines that is 65 and 36, and `/observed` takes 62 and 48.

- **An operator on rounded points costs two or three exact operations,** 100 ns or more here. Plain floats with a fixed allowance would take a few. But then a later answer's widest bounds could pass an earlier one's by a last digit, and a certain ruling could turn. I did not build that.
- **Points are still 48 bytes** between a window and its operator. The sweep works on columns of floats and digits, and writes points.
- **`deriv` does not slide.** Gists give it for streams, in floats, and both ways must give the same bits.
- **A window with a doubt goes through its samples,** which doubles `predict_linear` over six hours at the plain address.
- The store decodes digits to floats, and a sweep turns them back. That is 7% of a panel of rates.

## count_values

It is a `count` by a label that an inner function sets, so the rules for `site` and `machine` needed no new case. A point whose value is unknown becomes an unseen series with that label open.
It may then add to any count of its group, even one whose value lies outside its bounds. A tighter way would need unseen series that carry a range for a label.
