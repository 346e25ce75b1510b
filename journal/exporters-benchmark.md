# A benchmark of dashboards on exporters' series

## The problem

Most questions come through Grafana and vmalert, about exporters with a thousand series. `lacuna bench peers --wide` had eight series a machine and three panels, of which one was PromQL.
It showed Lacuna level with VictoriaMetrics or ahead. A trial with a real node_exporter's series showed it behind by 1.7 to 4 times, and showed that the manual's figure for disk misled.
So nothing could be tuned until the benchmark had such data. [The manual](../docs/internals/measuring.md#dashboards-of-exporters) describes `--exporters`.

## Choices

| question | options | choice |
|---|---|---|
| Where do the series come from? | a recorded reply; a table of shapes | A table, written from the names in a reply of node_exporter on 32 cores and from which of them changed. It needs no file, and has 961 series |
| Who judges an answer? | the peer; a Prometheus server; Prometheus's engine on the generator | The engine. The peer extrapolates rates differently, and differed by over 1% in a tenth of the trial's points. Each series has its own random numbers, so the engine plays only those that it selects, and nothing is stored |
| Which truth? | values in the holes; nothing in them | Nothing. The plain address must allow for that truth, and `/observed` must show just it, so one evaluation checks both. Bounds against other truths are left to the tests of `promapi` and `bounds` |
| One store after the other, or in turn? | | In turn, panel by panel, since the host's load changes from minute to minute. Idle nodes then take a little from the peer, and are counted in their own processor time |
| Is the peer merged? | | Only to be weighed. Merging slows its short ranges |
| How is a cache kept out? | | A fresh asking moves the steps by 7,013 ms. That defeats any cache of steps, in either store |
| Processor time | ticks of `/proc`; the scheduler's clock | The clock. A tick is 10 ms, and a machine's panel takes 2 |

Two first results were faults of the judge.

- It let a sample count for 45 s from its own time. A hold counts from the beginning of the slot, so the truth now has a stale marker there.
- It found `deriv` of 2 × 10¹¹ bytes off by 10⁻⁷. The engine adds the raw values and their products with time, which then cancel. Lacuna first takes off the first value. The judge now allows 10⁻⁵ for slopes.

A third favoured the peer. It keeps its cache of answers across a restart, so a second run on the same data found every refresh there, and gave 0.17 in place of 0.24. The cache is now emptied first.

## 448d370c

These are single runs, with 120 machines at ten sites for 26 hours, which is 375 million samples. Three nodes, the peer and the client shared four cores of a host with a load of 40 to 90.
The peer is VictoriaMetrics 1.151.0, built with cgo. Each figure is how many times as fast Lacuna is, at the plain address and then at `/observed`.

| | the panels for tuning | held out | to reach |
|---|---|---|---|
| a site and all sites, fresh | 0.54; 0.32 | 0.53; 0.33 | 2 |
| the same by processor time | 0.53; 0.31 | 0.48; 0.29 | |
| the same, sliding; two runs | 0.26; 0.15, and 0.32; 0.18 | 0.24; 0.14 | 1.5 |
| one machine, fresh, an hour | 0.55; 0.56 | 0.59; 0.67 | 0.8 |
| the same, a day | 0.55; 0.59 | 0.38; 0.36 | 0.8 |
| rules | 0.73; 0.47 | 0.72; 0.49 | 2 |
| look-ups | 0.07 | 0.13 | 0.5 |
| the worst fresh panel | 0.035, `quantile_over_time` | 0.036, `stddev_over_time` | 0.5 |
| the worst sliding panel | 0.0015 | 0.005 | 0.5 |
| the worst look-up | 0.0006, `labels` | 0.0008 | |

No question was refused, and 11 million figures agreed with the engine. The ratios are near those of the trial with real replies.
A sliding day in steps of two minutes asks the very same question three times in four, which the peer answers from its cache in about a millisecond.

Loading took 198 ns of processor time a sample for three copies, against 444 for the peer's one.

## Disk

| bytes a sample | Lacuna | the peer, merged | the peer, as loaded |
|---|---|---|---|
| this generator, 120 machines, 26 hours | 0.58 | 0.67 | 0.78 to 0.88 |
| the trial's generator, which followed two real replies; 500 machines, 30 hours | 0.61 | 0.56 | 0.65 |
| an hour of a real exporter, played by 50 machines, in that trial | 1.03 | 1.22, and 0.65 of index | |

So the two are about level, and which is ahead depends on the generator. The manual's 1.89 against 1.13 was for scrapes of eight series, which bear much of a six-byte digest.

## After the changes

This is cd0214dc on the same data and cores, in three runs of each set. It has [sliding windows](sliding-windows.md), the evaluation on the replicas, the cache of steps and the quicker look-ups.
The host was shared: its load fell from 500 in the first run to 56 in the last. No question was refused. The first run of each set was checked, and its 11 million figures agreed with the engine.

| times as fast | for tuning, plain | at `/observed` | held out, plain | at `/observed` |
|---|---|---|---|---|
| machine 1h fresh | 1.69, 0.91, 0.95 | 1.60, 0.96, 1.01 | 1.56, 0.87, 0.97 | 1.45, 1.00, 1.13 |
| machine 24h fresh | 1.02, 0.66, 0.88 | 0.97, 0.74, 0.92 | 1.13, 0.92, 1.05 | 1.10, 0.94, 1.08 |
| site 1h fresh | 1.15, 1.13, 1.03 | 1.43, 1.31, 1.22 | 0.77, 0.83, 0.71 | 1.00, 1.09, 0.96 |
| site 24h fresh | 1.33, 1.16, 1.30 | 1.42, 1.28, 1.38 | 0.93, 1.05, 0.91 | 1.05, 1.16, 1.03 |
| all 1h fresh | 1.59, 1.62, 1.68 | 1.77, 1.90, 1.95 | 1.31, 1.08, 1.03 | 1.47, 1.33, 1.18 |
| all 24h fresh | 1.75, 1.73, 1.71 | 2.17, 2.18, 2.02 | 1.10, 1.08, 1.10 | 1.43, 1.37, 1.42 |
| machine 1h sliding | 0.91, 0.89, 0.73 | 0.96, 0.84, 0.79 | 0.88, 0.80, 0.94 | 1.02, 0.74, 1.00 |
| machine 24h sliding | 0.84, 0.81, 0.89 | 0.82, 0.90, 0.88 | 0.81, 0.79, 0.89 | 0.82, 0.85, 0.94 |
| site 1h sliding | 1.21, 1.22, 1.13 | 1.30, 1.24, 1.19 | 0.72, 0.76, 0.94 | 0.75, 0.84, 1.02 |
| site 24h sliding | 2.29, 1.75, 1.94 | 2.54, 1.90, 2.20 | 1.18, 1.10, 1.06 | 1.37, 1.31, 1.29 |
| all 1h sliding | 1.84, 1.75, 1.87 | 1.98, 1.93, 1.86 | 1.37, 1.28, 1.32 | 1.59, 1.32, 1.49 |
| all 24h sliding | 2.76, 2.65, 2.75 | 3.14, 3.07, 3.30 | 1.62, 1.65, 1.55 | 2.01, 2.03, 2.04 |
| rules | 1.45, 1.16, 1.12 | 1.56, 1.18, 1.19 | 1.30, 1.00, 1.10 | 1.39, 1.00, 1.18 |
| look-ups | 0.64, 0.45, 0.39 |  | 0.54, 0.57, 0.66 |  |
| site and all, fresh | 1.43, 1.38, 1.40 | 1.67, 1.62, 1.61 | 1.01, 1.00, 0.92 | 1.22, 1.23, 1.13 |
| site and all, fresh, by processor time | 1.56, 1.44, 1.66 | 1.78, 1.70, 1.91 | 1.09, 1.14, 1.09 | 1.32, 1.42, 1.38 |
| site and all, sliding | 1.94, 1.77, 1.83 | 2.13, 1.94, 2.00 | 1.17, 1.15, 1.19 | 1.35, 1.31, 1.41 |
| site and all, sliding, by processor time | 1.91, 1.71, 2.05 | 2.07, 1.84, 2.23 | 1.15, 1.20, 1.19 | 1.33, 1.39, 1.41 |
| the worst single question, at either address | 0.2, 0.098, 0.16 |  | 0.087, 0.17, 0.15 |  |

**Most of the targets are missed.** In the worst run, only these hold: the sliding panels of the set for tuning, and one machine's fresh dashboard and the look-ups of the held-out set.

The two sets began level, at 0.54 and 0.53, and now stand at 1.4 and 1.0. So the panels that were tuned on gained 2.6 times and the others 1.8, and the second figure is the one to believe.
The worst held-out panels are `bottomk` of a quotient, `stddev_over_time`, and `stddev`. They were not profiled. Once they are, the held-out set must be replaced.

A site's hour takes about 1.5 cores in Lacuna and 2.3 in the peer, so its ratio of waits is lower than that of processor times. Small questions are hardly spread over the cores.
