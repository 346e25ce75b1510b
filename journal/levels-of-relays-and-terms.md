# Level questions about relayed data, and across terms

**The problem.** A level question may cost 1.5 times as much about relayed streams, or once every machine has begun a term, as about plain ones. As plain questions grew cheaper, those had become 2.1 and 2.6 times.
**Terms now cost 1.3 to 1.55 times, so they miss it in two runs of six. Relayed data misses it in all.**

Three nodes held 10,000 machines for eight days. Two clusters on the same four cores took turns at the same questions in JSON, on a host with a load of 100 to 200. Figures are processor ms for the level mix.

| | plain | relayed | times | terms | times |
|---|---|---|---|---|---|
| before | 2.14 | 4.43 | 2.1 | 5.47 | 2.6 |
| after | 2.54; 2.41; 2.37 | 7.08; 4.50; 5.09 | 2.8; 1.9; 2.1 | 3.56; 3.45; 3.39 | 1.40; 1.43; 1.43 |
| the same questions again | 2.40; 2.26; 2.27 | | | 3.71; 2.98; 3.44 | 1.55; 1.32; 1.52 |

The runs differ by their questions, and "before" has about those of the second. A few peaks and percentiles by machine decide the first.

## Terms

| change | share before | after |
|---|---|---|
| **A late description's machines are counted from sets.** Each later term had been looked up by name, in every question. A slice now keeps, for one catalog, where the earlier terms of its machines lie | 27% | under 1% |
| Only the latest description of a slice is compared with those of other slices | 3% | 2% of a question that costs 0.6 times as much |
| **A life is two steps,** which are added up once for all buckets. It had been added to each | 8% | 1% |
| A roster knows on which midnights its living lanes change | 3% | none |
| **Peaks and percentiles by machine fold like terms together.** Each such machine had been walked reading by reading | one week's p95 took 1,474 ms | 149 ms, and 80 without terms |

The pairs of terms were first kept until one of their slices changed. But an earlier term can be declared afterwards, in a slice that no pair names.
What is left is twice the reports, and twice the slices, since each term takes a lane. Terms whose limits, periods or holds differ are still walked.

## Relayed streams

One pass over a day's silences now serves the reports and the buckets. A silence that lies well inside a bucket, and apart from the last, takes no minimum or maximum. By profiles of different questions, that took them from about 0.65 ms of the mix to 0.5.
Two further conditions for that case could be left out without failing its test, and turned out to follow from the others.

| what is left, beyond plain data | ms of the mix | why |
|---|---|---|
| peaks and percentiles of sums | 0.6 | A relay's period is 5 s, so a day has six times the slots |
| peaks and percentiles by machine | 0.2 to 3 | They are walked, at 11 ns a reading. A week of about 7,000 machines takes 1.2 to 1.9 s, against 25 ms |
| silences | 0.5 | 8 ns each, for 250,000 in a week |
| listed holes, held levels and the rest | 0.5 | |

**What lost:** "Pass over the windows that cannot move the peak of a machine with a long hold", which the next commit drops. It asked the store for each window's extreme, and walked only those that could change a figure.
A week's maximum of all machines fell from 2.1 to 0.7 s. But a minimum gained a quarter, since any unseen pause would lower it to 0, and buckets of a day or less gained nothing or lost.

A peak by machine could take the extremes of the readings from the store, and what lies between a source's chains from those. That was not built. Even without that row, the ratio would be about 1.7.

## Writes

Two clusters took the same writes at the same time, in a file system in memory, after level questions had made their totals follow all sources. These are the nodes' processor seconds.

| 4,000 machines with five metrics | 448d370c | with totals | times |
|---|---|---|---|
| four days of history, and 20 s after it | 23.2 | 24.8 | 1.07 |
| four hours of backlog, and 5 s after it | 2.52; 2.25; 1.59 | 2.79; 2.21; 1.59 | 1.11; 0.98; 1.00 |
| an agent for each machine, for 32 s from its start | 13.4; 11.3; 12.2 | 12.2; 9.2; 11.9 | 0.91; 0.81; 0.97 |

## No way of scanning was deleted

The ways that read the files' own totals still serve sealed time, unrounded floats, sources without a hold, every `across` but `sum`, and days that have no record yet. Those that read lanes serve lists of machines.
Reducing a curve day by day also bounds the memory of a peak over years, which no record covers.
