# Testing the fixes of the last known losses

Someone who had not written them ran those fixes on real processes, beside the third version's program.

## Found and mended

**The third version's `import` stopped.** With 131,072 rows, its closing mark falls into a write of its own, and was taken for [the first agent's](first-agents-pauses.md).
That agent has one machine, sends no history, and pauses all streams of one period together. So a write of one metric is now spared if another of the agent's metrics has its period,
or if a later agent has fed the machine. To ask whether the mark lies within a hold of the last reading would be exact, but needs a read in the write path.
Still refused: a lone mark after the declared start, for a stream whose period no other of those metrics has. So are an earlier Go program's marks for several of them, which are the agent's very bytes.

**Plain relayed and imported series got 422** for `by (instance)`, `{job=~".*"}` and the like: 18 of 18 questions that the third version answers. Relays and imports now declare that such a stream
is no sum, and `/v1/time` tells them when the archive takes that. To delete [the guess](untold-sums.md) was simpler, but would bring back the wrong answers about an earlier relay's sums.
Streams that only earlier programs have fed still need `lacuna machines summed`.

**A range was refused, and not cut short,** by a node that learnt of a restore's doubt only while it answered: 1 run in 150 on two busy cores. It now starts again.

**A sum's allowance for rounding missed the truth** by part of a last digit, in 27 of 200,000 random steps. A loss is measured from the float64, and the next sum began from its short decimal.

**Arithmetic was slow.** Plain points and whole numbers now take a short way, small losses add up as shares, and `rate` no longer runs Prometheus's code first.
`BenchmarkArithmetic`, in ns a point, as medians of three alternating runs that differed by up to twice:

| | whole | two places | unrounded |
|---|---|---|---|
| `+` | 24 → 9 | 78 → 64 | 70 → 85 |
| `*` | 48 → 11 | 109 → 52 | 55 → 26 |
| `/` | 47 → 22 | 99 → 49 | 47 → 33 |
| `a / b * 100` | 199 → 67 | 205 → 66 | 176 → 86 |
| `rate` | 265 → 83 | 310 → 221 | 416 → 348 |

What is left for decimals is the search for their digits, which takes a division each.

## Found and left

- If a term is planned after a restore has lost the running one, live readings go to the stand-in until the planned term begins. Totals are incomplete for that long, and nothing ends it sooner.
- A second restore from the older backup does not get a stand-in's readings again. Their time is a hole.
- If a threshold equals a bound to its last digit, a certain ruling can become possible when the reading arrives at its limit. No bound moved outwards in those 200,000 steps.

## What held

- Lost terms with another site or period, twins, a relayed sum, a later `--merge`, and a second restore: every unsaved reading arrived once.
- An upgrade of an agent, and restarts with the board's id, without it and in another case, made no stand-in.
- The third version's agent, relay, backup and restore. Its spool, with a retired machine and `--pass-label`. A complete list of labels outlasts backups that are merged in either order.
- The three lines, with terms, a retraction, a site's token, expired time and the present. Three vmalerts fired as the manual says, before, during and after a cut link.
