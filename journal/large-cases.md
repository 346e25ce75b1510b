# 400,000 machines, and one site of 160,000

Each case was loaded with two days of one metric into three nodes, which then grew. The nodes were processes on four cores of a busy host, with running totals. [The method](level-homes.md#method) is that
of the smaller runs. Two days make the mix's weeks and histories cheaper than a real archive would, and the answers were not compared with the truth.

| the level mix, in JSON | nodes | cost, ms | busiest | MB an answer | computed rate |
|---|---|---|---|---|---|
| 400,000 machines at 3,000 sites | 3 | 71 | 1.02 | 8.4 | 166 |
| | 24 | 85 | 1.39 | 8.5 | **812**, against a goal of 1,000 |
| one site of 160,000 | 3 | 63 | 1.05 | 13 | 183 |
| | 6 | 71 | 1.06 | 13 | 318 |

No question of the mix failed. Most of a wide answer is its reports: an hourly total of 400,000 machines is 49 MB with them, and 5 KB without. A first run at 24 nodes gave a cost of 40 ms, but it took off too much
for idling, and had only 600 questions.

Of 25 other requests in each case, on three nodes, one was refused: every machine by the hour, at 400,000. The slowest were PromQL that visits every reading. At 400,000 machines, on four cores in all and beside merges,
`stddev_over_time` for a day waited 29 s, `count(x > 60)` for six hours 8 s, and `quantile` for an hour 5 s. They are as they were.

## Pages

| option | verdict |
|---|---|
| one stream | An answer begins with `complete` and its totals, which are known only at the end. An error halfway could only cut the connection |
| pages of machines, by name | Each machine's cells come together. But replicas would need a range of names in each request, and it does nothing for groups by other labels, or for the series of targets |
| **pages of time** | A page is an ordinary answer about fewer buckets, so every promise holds for it, whatever the grouping. The cursor is a time, and no node keeps anything. Each page repeats the labels and the reports |

The node halves the buckets until the answer is not too large, which serves every limit alike: cells, work and memory. Pages must be asked for, since a client that does not know them would take the first for the whole.
400,000 machines by the hour for two days are 19 million cells. They came as 12 pages and 1.6 GB, in 16 s.

Much of that was the refusals before each page. A question with too many cells looked twice through all sources for ended ones to leave out, even if too few had ended to matter. Counting those first
took a refusal from 0.4 to 0.7 s down to 6 ms, and the pages to 12 s, in a later run.

The Python client has no pages, and nor has PromQL.
