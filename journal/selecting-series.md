# Selecting, listing and decoding series

## The problem

On real exporters' series, the list of label names took over a second for 200 machines, and VictoriaMetrics takes a millisecond. Small panels and rules spent most of their time before the first sample was read:
on a profile's patterns, on labels that were rebuilt for each series, on a whole day's times, and on [the search for own labels](own-label-search.md).

## Method

The data and questions are those of `lacuna bench peers --exporters`: 200 machines with 1,000 series each for 26 hours, or where it says so 2,000 machines for two hours. Three nodes shared four cores of a very busy host.
One run after another differed by half, and the host counts no instructions. So all builds of a table ran at once, each on its own copy of the files, and took each question in turn. Their answers were compared too.
A figure is the processor time of all three nodes in milliseconds: the geometric mean over questions of each one's median. Ranges are over three thirds of the rounds.
Taking turns leaves caches cold, so **figures compare only within a table.** Other parts of PromQL became quicker between the tables.

Keep the files on a disk. In `/dev/shm` no page is ever read through [its mapping](mapped-files.md), and a profile then blames system calls.

## Selecting

Each row has the changes above it too. The site's panels are 11 of the 32, mostly cheap to evaluate.

| change | one machine, 1 h | a site, 1 h | a site, 24 h | rules |
|---|---|---|---|---|
| before | 3.4 to 3.5 | 8.8 to 9.7 | 29 to 35 | 15.7 to 16.6 |
| A profile's limits for a metric are remembered | 3.2 to 3.5 | 8.5 to 9.7 | 28 to 34 | **13.8 to 14.6** |
| The scrape that stands at a step is found without a sweep | 3.1 to 3.4 | 7.9 to 9.0 | **21 to 26** | 14.0 to 15.2 |
| A series is judged, and its labels parsed, once for all targets that fix the same names. One series alone is never taken for relabelled | 3.2 to 3.3 | **7.2 to 7.8** | 21 to 24 | **11.7 to 12.6** |
| A slice keeps its targets' kinds, and a column of hashes for each label that is asked about | **2.8 to 3.0** | 7.2 to 8.3 | 21 to 23 | 11.6 to 12.8 |
| The inventory notes which metrics have their own site or machine | 2.8 to 2.9 | **4.9 to 5.2** | **18 to 19** | 11.9 to 13.2 |

A slice used to remember its targets for the last 16 metrics, and a machine's dashboard has hundreds. Most metrics have the same targets, so the key is now the set of kinds that answer.

## Decoding

| change | a site, 1 h | a site, 24 h | rules |
|---|---|---|---|
| before | 3.5 to 3.9 | 13.7 to 15.0 | 9.0 to 10.1 |
| Only the times in the range are decoded, and a band outside it is passed over | 3.2 to 3.9 | 14.3 to 14.8 | 8.6 to 9.6 |

| change | a site, 1 h | a site, 24 h | rules |
|---|---|---|---|
| before | 2.2 to 3.4 | 8.6 to 10.5 | 6.4 to 7.9 |
| Samples are unpacked, added up and scaled in AVX-512 | 2.3 to 3.3 | **7.6 to 9.4** | 6.1 to 7.8 |
| A target with one term and no hole makes no maps and no unseen key | 2.0 to 3.3 | 7.4 to 9.4 | **5.3 to 6.8** |

An hour of samples took 220 to 380 ns in `BenchmarkSamples`, and now takes 125 to 175, or about 1.2 ns a sample. The kernels are 45% of that, and the rest is each chunk's head.
So merging the kernels could gain a fifth at most, of what is under a tenth of a panel. Processors without AVX-512 keep the old loops.

At 2,000 machines, a cheap rule or look-up waits for memory: a target's labels lie behind three pointers. Fetching those of a task together gained 3 to 11%, and sorting a few labels without a binary search about 5% more.

## Rules at 500 machines

These are for 500 machines and two hours. A rule has one step, so its time goes to what is done once for each series, and no function has over 5% of it by itself.

| change | rules |
|---|---|
| before | 15.2 to 15.5 |
| Sets of names make no lists where one is empty. A join made several for each stored series | 14.8 to 15.2 |
| Series whose labels all differ in their hashes are not grouped to be merged, groups share one allocation, and a join copies no partner's labels | **13.8 to 14.2** |
| A worker tells its team of work a millisecond at a time, and only the hours that have scrapes are searched for | 13.5 to 14.0 |

Joining a key from texts that are made once gave about 2% more (12.5 to 12.9, then 12.3 to 12.4), which is close to the noise.
All together, in a run of their own, rules went from 14.3 to 14.9 down to 12.5 to 12.7, and a site's panels for an hour from 18.4 to 19.0 down to 17.9 to 18.2. Rules with joins gained 18 to 27%. Look-ups gained nothing.

Two changes showed no gain, though a profile had promised 3 to 6% for each, and were left out: trying the decimal places of the series before, and keeping the first and last members of a file's bands side by side.

For a metric that no target has, opening the targets' times is 15% of the profile, and all the work on targets 35%. The rest is HTTP, the plan, the barrier, the messages and the unseen rows of real holes.
So passing over targets without holes could not even halve that case, and it was not built.

## Look-ups

A band has the names of a metric's series once for all its members, and most of them would add nothing to a list that others have begun. So a sieve asks of each name whether it could add a row, and only then is a target listed.
It can only rule out, and the listing is exact. So nothing that it keeps can add a row that the range lacks.

| where the words of a band come from | verdict |
|---|---|
| Stored in the file | A new format, and the files of earlier releases would need another way anyhow |
| Names and values in memory, as in the prototype | By my estimate 25 kB a band, since values such as host names differ in each. That is 180 MB for 10,000 machines and 90 days |
| Read for each question | Right for one metric, which takes one read. Without a metric it takes 300 reads a band |
| **Only the names of labels in memory, by metric** | Chosen. Nearly all bands have the same, so a band holds a hash, and the node 1/32 of its room for series. Values are read from the few metrics that have the label |

| change | before | after | `labels`, before and after |
|---|---|---|---|
| The sieve and the vocabularies | 24 to 29 | 4.7 to 5.7 | 1,623 and 6.1 |
| A listing decodes no times | 6.4 to 7.3 | 5.8 to 6.7 | 6.8 and 6.3 |
| Sieves pass from one shard's task to the next | 4.9 to 5.3 | 4.7 to 4.8 | 5.9 and 6.5 |
| The question to the replicas stands in for the refresh of the inventory | 3.5 to 3.6 | 2.6 to 2.9 | 5.3 and 4.1 |
| Renamed labels are ruled out by the vocabulary, at 2,000 machines | 5.5 to 6.5 | 5.4 to 6.2 | 12.1 and 8.8 |
| Where any series gives the same row, its names are not read | 2.3 to 2.5 | 2.2 to 2.4 | 3.0 and 3.1 |

## What failed, and what is left

- I expected the times to matter most, since a profile showed them in every question. They gave 4%.
- Remembering the directories in which no metric is of interest gained nothing, and was left out.
- My first way to spare the refresh ran a whole look-up, and ran it again if the inventory had changed meanwhile. In a busy cluster that would have doubled every slow one. It now starts again only before its heavy work.
- **A metric that no target has is not free.** It costs about 5 µs a target, since a hole of any target whose profile allows it may hide a series. That is spread over planning, opening the target and its holes.
- **A look-up still visits every target,** for 1 to 3 µs each, on top of 0.6 ms for HTTP and the barrier. The peer's whole answer takes about as long as that floor.
  In six runs of the benchmark, look-ups were 0.37 to 0.58 times as fast as the peer's, and at 2,000 machines 0.37. To do better, a replica must pass over whole slices, and the plan must not list their targets.
