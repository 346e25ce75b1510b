# Answers that stand

Thirteen scripts of an outside test got a wrong answer, or a wrong end of a wait, from a healthy cluster. Their files are in [bugs/](bugs). This has what they share, and what went wrong on the way.

## Keys

Two came from a key that left something out. The key of a shared scan is now made by clearing the fields that do not count, so forgetting one costs sharing and not truth.

A test asks three archives the same 125 things in different orders. **Its first two versions passed on the broken program.** One sent every request to a wrong path, and compared
the equal errors. The other had only targets with one profile. A smaller test passed as well through the Go client's `Evaluate`, and failed through the Prometheus API; we did not trace why. Each is now known to fail at 0db567d4.
A script also passed a first fix of the lists that panicked on every replica, since it accepts any warning. The existing tests caught that.

## Rules

A rule has to judge each instant once and in order, and a node cannot know which evaluations belong together.

| design | verdict |
|---|---|
| always the settled instant | It jumps by the slowest source's period. A breach of a faster source between two jumps is never seen |
| the rule's instant less a lag, unless it has settled | Exact, but an evaluator whose own delay is about the lag would jump by the whole lag, both ways |
| the node's time less a lag | In order, but the jitter of requests moves the instant. A rule that runs once a period could skip a slot |
| hold the request until its instant has settled | Over a minute, which is past the timeouts of evaluators |
| **the second for a request that is at most 5 s late, and the third beyond that** | Continuous, in order, and exact for a prompt evaluator |

None but the last was built. **Alerts come later by the lag:** 10 s at a hold of 5 s, 60 s at one of 30 s, and 5.5 minutes at most. Before, they came at once if all readings happened to be there.
Instants up to 5 s older than the lag are moved too, by less than 5 s. A tester then showed that [vmalert is not prompt](bugs/slow-request-makes-rule-skip-breach.md), and that [the lag jumped](bugs/rule-jumps-when-its-lag-changes.md).

A lag that ignores the inventory would have no such trouble. But it would have to be 5.5 minutes for everybody. A lag that never shrinks was the other simple way, and one import of slow history would then have delayed all alerts for a year.

A rule at the plain address that names no bound cannot be told from a panel, and still jumps.

## Series across a change of labels

Joining all of a target's terms was the first idea. But a hole in a term with `rack="a"` cannot hide a sample of a series with `rack="b"`, and would have made it uncertain.
So each series gets the terms whose fixed labels it has. That opens a term once for each such set, and only for targets whose labels changed without a conflict.
Two targets that follow each other with equal series still both count in an aggregation, as the manual says.

## Cost

`BenchmarkExpressionsOfSeries` and `BenchmarkOddLevels`, with `-cpu 4` on an idle host of 32 cores. 0db567d4 and 254df066 ran in turn. The later one also has the accounting of series' memory. Times are in ms.

| question | before | after |
|---|---|---|
| a sum of 10,000 rates | 8.5, 7.6, 7.2 | 8.0, 7.9, 8.8 |
| the same, where every machine got a label within the window | 7.8, 8.9, 8.6 | **23.3, 21.5, 22.5** |
| a sum by a pattern of names, which lost its memo | 9.1, 10.5, 10.2 | 7.7, 6.9, 7.0 |
| a level of plain streams | 1.8, 1.7, 1.5 | 1.8, 1.5, 1.6 |
| a level of relayed streams | 7.3, 6.8, 6.5 | 6.6, 5.4, 6.1 |

## `missing` under jitter

Five ways were built. [The bug's file](bugs/mark-in-jittered-gap-grows-missing.md) has what is left.

| way | verdict |
|---|---|
| a gap may have one reading more than intervals | passes the script, but a range over the whole gap still goes from 90 to 91 |
| each hole counts the next interval if it reaches the edge | never too low, and never grows. It landed, and broke the importer's tests, which we had not run: 9 missing for 5 |
| only a hole that the range cuts, or a gap with a surplus | keeps imports exact, and grew within a few random histories |
| each hole, unless stored readings fill the intervals up to the next | the same, in both forms that we tried |
| **one more for a range** | kept. An import that lacks one row now says "up to 2" |

## What the later fixes to answers cost

`BenchmarkOddLevels` as above, with d8c128c0 and b176bf8e in turn. Sources with an interval now have their holes counted three times.

| question | before | after |
|---|---|---|
| `over` by machine, of relayed streams | 24.2, 24.0, 31.7 | 30.0, 26.1, 30.1 |
| a level of streams without a hold | 2.0, 1.7, 1.8 | 1.6, 2.0, 1.8 |
| a level of passing machines | 5.6, 5.9, 6.2 | 6.2, 7.1, 8.2 |
| `over` by machine, of those | 231, 236, 303 | 271, 234, 255 |
| `BenchmarkLoneSeries`: `over=avg` of series, which now looks for twins | 16.4, 16.9, 17.3 | 17.9, 18.8, 22.8 |
| `BenchmarkExpressionsOfSeries`: a sum of rates | 9.1, 8.9, 7.5 | 8.9, 7.6, 8.5 |
| the same, where every machine got a label | 25.1, 24.3, 22.5 | 29.7, 25.1, 28.2 |

## What the later mends cost

a3e1e79a against f8fd6294, which has the twins by terms, the narrower points of streams beside targets, and the inventory's check of doubles.
Three runs of each in turn, on 32 cores, in ms. The host was noisy, above all in the first new run and the third old one. No difference stands out from that.

| benchmark | old | new |
|---|---|---|
| `LoneSeries/week/jobs` | 7.1, 7.8, 9.0 | 11.6, 6.2, 7.8 |
| `LoneSeries/over-max/jobs` | 16.3, 13.8, 18.3 | 18.1, 15.9, 16.2 |
| `LoneSeries/over-offset/jobs` | 24.2, 24.7, 28.4 | 33.4, 29.5, 25.3 |
| `Accounts/week/jobs` | 85, 97, 98 | 113, 86, 86 |
| `LargeInventory/declare_one` | 0.38, 0.30, 0.32 | 0.38, 0.33, 0.33 |

None of these has a metric with both streams and targets whose labels change, which now reads samples in place of summaries.
