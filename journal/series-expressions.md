# PromQL on series

Expressions refused every metric that a target might give. They assumed that the inventory knows all series, and that a hole belongs to one of them.
Neither holds for scrapes: only the replicas know the series, and a hole may hide any.

## Where a selector is evaluated

| option | for | against |
|---|---|---|
| fetch the samples | no new arithmetic on the replicas | a site's panel has 23 million |
| gists, as for streams | exists | up to 64 bytes for each series and step, which is more than the samples at a dashboard's step |
| native questions for everything | hourly figures | they group by named labels, and a bare selector or `without` names none |
| **points, and sums of them, made on the replicas** | one method serves levels, all functions, raw samples, patterns of names and the label endpoints | the replicas run `bounds` |

Only the last was built. Native questions remain for aggregated `_over_time` and for subqueries in which every instant counts.

## What an unseen series means

The obvious model gives each known series a possible point in a hole, and adds one series for the rest. A sum then counts the hole once for each known
series, and widens when a late scrape makes one more known. So **at each instant a series is listed only if a stored sample of it counts there**, and the unseen
series stands for all others. It has a set of open labels, and for each step the most series that it can be. A step then does not depend on the range asked for.

Known series get their possible points back only where they are seen through time: in the result, and before a subquery's windows. That alone would bring back an account
that `< 50` had certainly dropped. So an unseen series remembers the listed ones that were certain when it got its labels.

The check draws expressions and possible histories, and has Prometheus's engine evaluate each. Lost scrapes there bring new series and new buckets. 3,000 expressions pass
in four worlds each, and 3,000 on complete data. It found one fault: copies of an unseen point were appended to a column, over the next step's.
The older test that rulings last found another. Sums on the replicas kept only the greatest rounding loss times the count, and a certain ruling turned possible. They now add losses exactly.
[Later tests](series-expressions-tested.md) check that bounds only narrow, and mend the last digit and the slow flood below.

## A public dashboard

prometheus-node-exporter was scraped every 15 s for 42 minutes in three ways. The dashboard was "Node Exporter Full" of rfmoz/grafana-dashboards: 302 queries, asked at multiples
of 15 s as Grafana does, and compared point by point to 10⁻⁹, apart from the labels `site` and `machine`. Prometheus 2.42 was its own reference. Two scrapers never see the same values, so a proxy
recorded what the agent and vmagent got, and a second Prometheus was loaded with that, at the times that Lacuna had stored.

| way | the same at first | the same now | of those, empty in both | points |
|---|---|---|---|---|
| the agent | 234 (77%) | 302 | 46 | 83,893 |
| Prometheus, through a relay | 235 (78%) | 302 | 47 | 83,904 |
| vmagent 1.79, through a relay | 298 | 301 | 46 | 83,884 |

- **A level counts from the beginning of its slot,** so every gauge showed the next scrape. The random test could not see that, since its reference had the same rule. vmagent's scrapes happened not to show it.
  A scrape now counts from its own time in PromQL. That costs `sum by (a) (x)` its native question. The first slot of a later term keeps the old rule, or a sum would dip at the seam.
- **With `lookback_delta`, a series outlived the scrape that lacked it** (4 queries). It now ends there, as after a stale marker.
- Imported blocks have no stale markers. So for 7 and 6 queries the second Prometheus was asked for only the series of the last scrape. The first column counts 4 such queries as different.
- The one left is vmagent's. The exporter gave `2.069234e+07`, and 20692339.999999996 was stored, which is 2.069234 × 10⁷ in floats. Three rates differ in their ninth digit.

## Speed

`sum by (mode) (rate(node_cpu_seconds_total{site="x"}[5m]))` for six hours: 64 machines of 16 to 64 CPUs, 16,512 series every 15 s, a third of the machines with jitter. Figures are ms of processor time,
of three nodes or of one VictoriaMetrics 1.151 (cgo, no result cache), asked in turn on eight shared cores under a load of 45 to 80. It took about 1,050 and 550.

| change | step of 15 s | of 60 s |
|---|---|---|
| each window through the general code, summed on the replicas | 9,340 | 2,655 |
| windows cut once for a target; changes as whole numbers; each rate rounded, then added ("Sweep the windows of rates and slopes in whole numbers") | 604 | 296 |
| **add the changes, and divide once** for each target, group and step | 262 | 218 |
| find resets while making digits | 256, 263, 248 | 179, 197, 179 |
| times as fast as VictoriaMetrics | 3.9, 3.9, 4.2 | 2.8, 2.8, 3.0 |

By the median wait it is 2.6 to 3.2 and 2.1 to 2.2 times. What is left is 7 ns a sample: two fifths to decode it, and a quarter to turn its float back into the digits that the file had.
A reader that gave digits would save about half.

Which series share a division depends on the range. So the quotient is kept to 34 places, and the sum is rounded once. A series with a long float or a NaN anywhere in the range takes the general code,
at about 400 ns a point, and its rates are rounded first. The last digit of such a sum can therefore depend on the range.

Other shapes gain less: `count(count by (cpu, machine) (x))` 1.8 times, one machine's rates 1.7, `1 - avg by (machine) (rate(…))` 1.2, and `max by (mode) (rate(…))` **0.4**, since its points still travel.

**Streams miss their goal of 5 times.** The guess was that the same sweep would serve them. But each has its own times, and the sweep copies each reading three times. For 10,000 machines, summed by site:

| | `rate`, 7 days | `deriv`, 1 day |
|---|---|---|
| the sweep | 2,789 | 684 |
| gists, tallied on the replicas; windows with holes bounded in one pass | 1,369 | 347 |

Beside VictoriaMetrics with 4,000 machines, `rate` is 2.2, 2.8 and 2.6 times as fast (2.4 before outward rounding), and `deriv` 1.9, 2.9 and 1.7 (0.3 before). The profile is flat: the sum of falls has 17%, the offsets of
jittering times 12%, and a slope's sums 17%. Five times means 3.2 ns a reading, and decoding takes about 2. That needs stored hourly falls and moments, or vector code throughout.

Operators, in ns a point (`BenchmarkOperators`). A last digit now comes from the exponent, and short decimals add as whole numbers.

| operands | + | × | / |
|---|---|---|---|
| whole | 19 to 17 | 14 to 20 | 83 to 42 |
| short decimals | 112 to 30 | 82 to 54 | 101 to 59 |
| other floats | 125 to 85 | 99 to 51 | 94 to 55 |
| rounded before | 253 to 262 | 217 to 226 | 210 to 225 |

## Floods

Two targets brought 342,000 series in nine minutes, and were asked about 901 steps. Listing or returning them is refused within about a second. `sum(rate(x[5m]))` is answered in 22 s.
`sum(max_over_time(x[5m]))` took 397 s and allocated 56 GB, since the native question kept every series' open windows in a map. It is now refused in 1.3 s, at a million of them.
