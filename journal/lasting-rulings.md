# A certain ruling stays certain

Commit "Round each bound outwards, so that a ruling lasts".

## The problem

`x * 3 >= 3` was certain while the reading was missing and its limit was 1. The reading 1.0000000000000002 made it possible, since an inexact product was allowed four last digits each way.
A seeded test sends readings one by one, at a limit or a last digit inside it, and takes each shown bound as a threshold. In 48 tables it found 43 rulings that did not last, and **11 that were wrong**:

- A quantile that rounded to one of its two neighbours claimed to have lost nothing.
- A mean of 5·10⁻³²⁴ and zeros became an exact 0.

The cause of the others was one: allowances were generous estimates, and an estimate can grow while its operands narrow.

## Options

| | verdict |
|---|---|
| A margin on each ruling about an incomplete point | Not built. It takes `sum(x) >= 0.3` from a site that has reported 0.3, and moves the boundary in place of removing it |
| Evaluating again in rationals where a ruling is in doubt | Not built. A second arithmetic for every function |
| **Rounding outwards by just one last digit** | Chosen. The widest bounds of a result then depend only on those of its operands, and narrow with them |

Products and quotients now give the nearest float64 and the truth's side, as sums did. One rule carries losses through operators, sums, means, extremes, quantiles, `scalar`, `or`, `delta` and `idelta`:
do the same again on the widest bounds. It replaced eight estimates. A level's peak no longer counts as rounded below because a lower step has the same float64.
96 tables then had no finding.

## What it costs

A point that has lost something takes two or three operations for one, and a quantile is ranked three times. `BenchmarkArithmetic`, in ns a point, the best of three alternating runs on a busy host:

| | whole | two places | unrounded |
|---|---|---|---|
| `+` | 11 → 11 | 89 → 93 | 91 → 67 |
| `*` | 17 → 17 | 46 → 66 | 25 → 93 |
| `/` | 30 → 62 | 65 → 77 | 50 → 66 |
| `a / b * 100` | 73 → 215 | 66 → 236 | 90 → 237 |
| `rate` | 112 → 93 | 204 → 167 | 351 → 244 |

## What was left

Both have since been [mended](widest-bounds.md).

- An allowance has six bits. Once figures have cancelled it can end up to 3% too far out, so a reading a last digit inside its limit can still cost a ruling. One at its limit cannot.
  [Exact allowances](bugs/last-reading-widens-filtered-difference.md) took a point out of the registers.
- Sums of means, slopes and spreads keep estimated allowances. Their shown bounds were never certain in the test, but for 0 with readings below 10⁻³⁰⁸.
