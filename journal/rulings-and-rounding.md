# Rounding never decides a ruling

Commit "Never let rounding decide a comparison".

## The problem

Means of ⅓, ⅔ and −1 made `sum(avg_over_time(x[1h])) < 0` certain. That looked like one corner. A seeded test against `big.Rat`, with each threshold at the
float64 nearest to the truth, found 798 wrong rulings in 2,484, and 51 wrong values of `sgn` and `floor`. Now it finds none. There were four causes:

- Comparisons ignored losses beside 0, and all losses below 10⁻⁹ of the figure.
- A cell of means told its loss in last digits of the sum, not of the terms.
- Products, quotients, rates, quantiles and functions of exact figures claimed to lose nothing.
- The scan took 0.1 for a decimal, and expressions took it for its float64.

## Keeping exact figures decidable

Making comparisons strict is one line. By itself it would leave `sum(x) >= 0.3` and `8 / 10 >= 0.8` possible for ever, since neither is a float64. That is why
[it was rejected before](exact-sums-checked.md). So a figure without a loss now counts as a reading does, as its short decimal if it has one. That mapping keeps order, so
such figures compare exactly as floats. Each operation tells whether its result is just what the float64 counts as (`exact.Plus`, `Product`, `Quotient`, `Sum.Figure`). A rate divides last for the same reason.

| how large a cell's means were | verdict |
|---|---|
| an exact sum of means | needs a list of denominators in every cell |
| a float sum of their sizes | depends on the order of the terms |
| from the declared limits | infinite for most signed metrics |
| a second question for the least mean | twice the scan |
| **the exponent of the most negative mean** | merges by `max`, fits the cell's padding, and is 0 for sums of one sign |

Only the last was built. The least or greatest mean, and a level's floor or peak, go by the rounding of the one that wins. Otherwise one machine at 59/60 would put
`max(avg_over_time(up[1h])) == 1` in doubt. I first packed that flag with the counts, which the three parts of a tally share. The test of equal bits caught it.

## What it costs

`BenchmarkQuestions`, in processor ms, as medians of three alternating runs that differed by up to a third: `week/summary` 2.6 → 2.7, `week/offset` 11.8 → 11.5,
`week/by-label` 10.5 → 11.1, `level/week/max` 4.2 → 4.3.

`BenchmarkArithmetic`, in ns a point, from one run on a busy machine:

| | whole | two places | unrounded |
|---|---|---|---|
| `+` | 22 → 25 | 35 → 71 | 27 → 70 |
| `*` | 5 → 41 | 11 → 107 | 10 → 54 |
| `/` | 8 → 73 | 8 → 100 | 6 → 71 |
| `rate` | 90 → 262 | 83 → 305 | 56 → 426 |
| `sum` of 8 | 176 → 202 | 237 → 236 | 225 → 321 |

## What is left

- Top-k goes by the bounds that an answer shows. Rates tie very often, and a strict rule would take the values of all that tie off a dashboard.
  Likewise `rate` of a subquery sees no reset between equal floats.
- A round result of round operands passes for exact in `sqrt`, `^`, `stddev` and the like. The allowances of those, and of slopes, are generous estimates, not proofs.
- The bounds of an incomplete mean or percentile always count as rounded, unless they are 0.
- Until the third set of features is on, cells say nothing of their rounding, so means that cancel within the scan can still be ruled on wrongly.
