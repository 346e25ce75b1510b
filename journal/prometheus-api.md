# The Prometheus API: one native query, and companion series

**The problem.** Operators already have Grafana, and Prometheus's result format has room for one
number a point. With half a site's machines missing, a Prometheus server answers with half the sum.
The API had to work with the built-in data source and never do that.

## Where the bounds go

| option | why not, or why |
|---|---|
| The observed value, with a warning | A warning is a small icon. The wrong number is what gets drawn and alerted on. |
| Metrics such as `load:lower` | `sum(load:lower)` reads as a sum of lower bounds, which is not the lower bound of a sum when a source may be absent. Most functions also drop the name. |
| **Companions in the same result, labelled `__lacuna__`** | Chosen. The plain series breaks at a hole, and the bounds appear without anybody asking for them. |

Companions have only the incomplete points, so that on complete data the result equals that of
Prometheus. That leaves a dashboard's band in pieces, so a matcher that excludes the plain series
gets every point.

## How an expression runs

Running Prometheus's engine on stored readings would support all of PromQL, but it gives no bounds,
and would move 806 million readings to one node for the weekly question. It was not built. Instead an
expression compiles to one native query, or is refused by name. Arithmetic with a constant is allowed
because it keeps or reverses the order of the bounds.

Prometheus's parser makes an empty program 9.3 MB, and `metricsql` makes it 5.6 MB. The larger one was
chosen: it checks types, it reads exactly the language that we claim, and the inventory uses its matchers.

Windows that overlap or leave time out cannot be put together from native buckets after `across`,
because an average is taken for each source first. So the query engine takes a window's width apart
from its step. PromQL's (t − r, t] is our [t − r + 1, t + 1), so hourly windows are always a millisecond
off the hour, and the summaries serve that offset too: 29 ms against 27 ms for the weekly question.

A bare selector is `last` over the lookback, and any hole in the lookback makes it incomplete. That
is stricter than it need be when the hole lies before the last reading, but it keeps one meaning of
"complete" in every API, and the two bounds are then equal.

## Equality

Prometheus 2.42 counts a reading on a window's left edge, and Prometheus 3 does not. The tests compare
edges with Prometheus 3's engine as a library, on readings that lie on the edge and a millisecond to
each side. They compare with the installed server and `promtool` at times clear of any reading. The
dashboard's queries are run by a test, but it has not been opened in a real Grafana.

## Speed

The first version printed all points on the request's goroutine (commit d515d92), whereas native answers
are printed by the replicas in parallel. Commit f2a43b0 prints six pieces at once, and whole numbers
as integers.

Six nodes on one 32-core machine that was busy with other work (load average about 100), 40,000
machines, 300 sites, a week of `running_jobs`. Two nodes of one cluster ran the two versions and were
asked in turn; median of 15 in milliseconds, uncompressed. The native query has `detail=summary`.

| question | one goroutine | six pieces | native |
|---|---|---|---|
| every site, hourly, a week | 59 | 40 | 27 |
| the same, off the hour | 128 | 104 | 100 |
| the largest site, a day, 5-minute steps | 6.7 | 3.5 | 4.1 |
| the same for each of its 3,173 machines (20 MB) | 228 | 178 | 88 |
| the largest site, `[1h]` at 5-minute steps | 20 | 19 | 3.9 with 5-minute buckets |
| every site, a bare selector, hourly, a week | 204 | 189 | 26 with hourly buckets |

In that run, windows that do not tile were read from the blocks. The summaries have since learnt them,
which removed most of the difference in the last two rows. Three nodes with `GOMAXPROCS=4`, 4,000 machines,
load average about 250, median of 31 in milliseconds:

| question | Prometheus API | native, a millisecond off the hour | native |
|---|---|---|---|
| every site, hourly, six days | 12.1 | 10.7 | 7.6 |
| each of the largest site's 576 machines, a day, 5-minute steps | 35 | 21 | 23 |
| the largest site, `[1h]` at 5-minute steps | 2.8 | 2.6 | 1.8 |
| every site, a bare selector, hourly, six days | 10.9 | 10.5 | 5.9 |

What remains in the second row: the answer is decoded from the binary form and printed again on the asked
node. Replicas could print it, at the price of a third format in the query engine. That was not built.

## Whole series, and a settled present

**The problem.** The first design split each group point by point, into a plain series and three companions. Grafana applies a
threshold to every series of a reply, so the `missing` count of 1 fired "below 10 GB" with 500 GB free. A stat panel shows each
series' last number however old, so it showed a total from two hours before as the present one. And at any instant some healthy
machines have yet to report: "below 100" fired at every tick for a site of 400 jobs with nothing late.

| an uncertain point gives | why not, or why |
|---|---|
| nothing, or NaN | An alert is blind to a certain breach while one machine is dead, and a stat panel skips NaN and stays stale. |
| bounds, beside the plain points | Three broken lines, a stale stat panel, and alerts that restart as the labels change. |
| always both bounds | Right, but complete data no longer equals Prometheus's. |
| **the whole group as bounds** | Chosen. One form for the whole range, and plain where Prometheus would be. |

A point with equal bounds counts as certain, since for a bare selector most holes lie before the last reading. Its value is the
bound, and not the observed figure: `count_over_time` across a gap of known size is certain, and larger than what is stored. A point
with nothing stored is never certain, because equal limits say what the value would be, and not that there is one.

The present is settled only if the answer would otherwise be uncertain. Always moving back would save a second query, but would
hide the newest reading of a single machine, and differ from Prometheus on complete data. The instant comes from declarations and
not from what has arrived, or one dead machine would freeze it.

The dashboard drew 20 for 100 because its panels' fixed step of a minute saw a fifth of the machines with a period of five.
Dropping that step would have left it to the data source's scrape interval, whose default is 15 s. A Grafana variable can only be
filled from label values, so the longest interval is offered as one.

## Windows that begin before 1970

`max_over_time(m[100y])` begins before native time does. Letting negative times into the scan would touch every division by a period.
Nothing is stored before the earliest source's start, so any window that begins at or before it gives the same result, and the window is
shortened to one that does.
