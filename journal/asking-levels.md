# Levels in PromQL, and holds for old streams

## A bare selector

**The problem.** A bare selector was the last reading in five minutes. A machine with 8 jobs was retired, another took them over,
and for five minutes `sum(jobs)` was 16, as an exact point. A bare selector is now the level in one millisecond.

What a stream without a hold gives was the open question. Every stream of the first version is one.

| option | why not, or why |
|---|---|
| Keep the lookback, and cut it at the source's end | No panel changes at the upgrade. But a machine that is off still lingers as an exact point, and PromQL and the native API give different totals. |
| A hold of one period, with pauses trusted | The first relay declares a period finer than its interval, so its machines would be off at most instants, and exactly so. |
| **As in the native API: one period, with pauses unknown** | Chosen. An agent's streams stay exact. A relay's turn into bounds, with a warning that names the remedy. No exact point is wrong. |

A request that names a `lookback_delta` gets Prometheus's rule, since it has asked for it.

A level's `sum` is 0 while every source is off, and PromQL gives no point for an aggregation of nothing. Passing the 0 on would have
given each retired machine a series of zeros under `sum by (machine)`, for ever. A cell cannot tell "off" from "on and idle", so if a
sum has a 0, we ask for the count too. That doubles the cost of those questions. A flag in each cell would not, but every
encoding would have had to carry it. A source by itself is asked for with `across=max`, which has no level while it is off.

## A level over a window

The dashboard's `sum(avg_over_time(m[1h]))` has the wrong order, and `sum(m)` at each step would skip everything between steps. PromQL
already spells the right order, as a subquery: `avg_over_time(sum(m)[1h:])`. Without a resolution the server chooses one, so we
choose every instant, and Prometheus's own engine agrees on windows of whole slots. With a resolution the meaning is a sample, which
can miss a peak. Answering that with the exact figure would be another question's answer, so it is refused.

## Holds for old streams

**The problem.** A hold makes the archive trust pauses. Our first plan was a command that gives each stream a hold of one period, or
one that the administrator names. Both can turn honest bounds into a wrong, complete total:

- For the first relay and importer, one period is far too short, and the machine is off between its readings.
- For the first agent, one period is right, and adds nothing but trust in pauses. That agent claimed one whenever it was stopped.

So `lacuna machines hold` fits the hold to the readings, and leaves out any stream in which the hold would have the machine off, until
the administrator vouches for the pauses. A sample of recent readings would be much faster than reading them all. It would
miss a pause, or a slower pace, anywhere else, and the change cannot be undone.

The page asks without reports, which are 5 MB for 40,000 sources, so it never sees `hold_unknown`. It asks the inventory instead,
as a label's values, and only when a level has tails.
