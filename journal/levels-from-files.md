# Levels from the files

Commits from "Delete the cached totals and their warmer" and "Answer levels from the files' totals and chains" on.

Times are processor ms for 10,000 machines and 90 days, a quarter of the headline. The host had a load of 35 to 100 on 32 cores, and repeats differed by a tenth or more. So small gains below are rough.

```sh
go test ./internal/query -run - -bench 'Mix$' -benchtime 1x -args -machines 10000 -days 90 -questions 5000 -dir DIR
go test ./internal/query -run - -bench OddLevels
```

## The problem

Levels came from totals in the heap. Those were empty after a start, crowded out the file cache, and needed stamps to stay right. [Format 3](format-3.md) stores the totals of chains in each part.
That leaves three things that are no sums of values: the bounds and counts of holes, the `stored` of each cell, and each source's counts for its report.

## The design

| what | comes from | why |
|---|---|---|
| levels of readings | A group's area, hours or totals, if one share wants all its lanes; else its lanes. The head and loose groups are added run by run | All of these add up, so late parts need no other path |
| holes, with a hold of one period | The timeline's packed holes alone | No chain is read or joined. The same pass counts the source's report, and its readings by their numbers |
| holes, with a longer hold | The chains of all parts and the head, joined, beside the holes | A value may be held into a hole |
| holes, with no hold | As with one period. Chains tell only where the pauses are | By the way above, a week of 1,024 machines took 9.5 ms. Now it takes 2.7 |
| `stored` | The group's count, its hours, or its presence and phases | No tile is read |

A retraction, a doubted pause, a hidden fact or too long a bridge takes one source out of one day's totals. That day's other lanes then come from the tiles.

## Settled figures lost

The plan was to store what lies between chains too, for each hour and day, under a digest of holds and limits. But a part cannot know what lies before a lane's first reading, so a reader must mend every midnight.
And reports need the timelines anyway.

"Try reading settled figures beside the timelines' holes" times both in one process. It is a lower bound for settled figures: it reads them and finds the holes at the edges, but adds nothing to any cell.

| share of the profile | hourly means for a week | means for 90 days |
|---|---|---|
| settled figures and edges | 13% | 28% |
| the census that reports then need | 28% | 9% |
| **one pass over the timelines,** for cells, bounds and reports | 13% | 18% |

So they left the format, and no stored figure rests on a declaration. Settled extremes were not built. They serve only groups of one slice on whole hours, and I estimated their gain at 2% of the mix at most.
The price is that time now grows with the number of gaps. With eight times as many, settled days would probably win for long ranges. That was not measured.

## What each change gained

| change | the mix, in one process |
|---|---|
| for comparison: the last release with every cache warm; the prototype, without messages | 4.1; 3.4 |
| first version | 11.4 |
| holes listed once; the head's runs added side by side | 9.7 |
| a record of presence, in place of the head and all chains; gaps sorted by day for curves | 9.0, under twice the load. Counting fell from 22% of a week at an offset to 11%, and from 14% of 90 days' peaks to 2% |
| gaps binned straight from their packed form; a kernel that raises them; a group's first and last machine in its entry | about 8, but so was the version before in the same run. Means of 90 days gained a seventh |
| the same with a late part in every day, before that last change | 13.5 |
| files of format 2, with no cache | 85. Most is Huffman, and peaks decode twice: for the curve and for the counts |

On three real nodes (`lacuna bench full --steps costs`) the mix took 14.7 ms. A fifth of it was a few questions for each machine's p95. Hourly floors now give a level that the result cannot lie below,
and only blocks that peak above it are decoded. A week of 1,024 machines went from 69 ms to 28, and the mix to 11.3.

## What is left

That is twice what the headline allows at this width, if it is scaled by the machines, and over twice the prototype. The profile of those nodes is flat:

| share | |
|---|---|
| 18% | `pread`. Two thirds of that fetches presence and totals, about 6 KB for each group and day |
| 14% | the pass over the timelines |
| 13% | the lanes of cut groups, with their reads |
| 8% | machines' percentiles |
| 6% | finishing cells |
| 4% | counting readings at edges |
| 22% | all that is not the scan |

A day with one edge needs only an hour of its presence and totals. Smaller records would spare most of those bytes, at the price of more checksums.

The last release, with warm caches, answers about all 90 days four times as fast. Beside it, for a week of 1,024 machines:

| data | slower | quicker |
|---|---|---|
| whole numbers | whole slices and label questions 1.5 to 2 times; fine steps 1.4 to 1.8 | a machine's p95 2.7 times; `count` and `avg` across 1.3 |
| relayed | a machine's peak or p95 1.8 times: they are walked, and decode every lane's jitter | label questions, `count`, `avg` across and machines' means 2 to 15 times |
| no hold | whole slices 3 to 4 times | label questions, `count` and `avg` across 2 to 3 times |
| unrounded floats | peaks 4.5 times, label questions 7, hourly means by machine 3.7. That release rounded its sums: see [exact sums](exact-sums.md) | `count` 3 times |

## Wrong guesses

- I expected 2 ns for each hole. It is about 9 over 90 days, and 28 over a week, where finding the first one counts for more.
- I blamed that on stores that later loads must wait for. Splitting the loop in two changed nothing: 2.4 ns against 2.8.
- Halving the loop's instructions gained little too. Waits for memory seem to matter more, but this host has no counters to show it.
- Asking for huge pages for the heap gave 8.3 and 8.8 ms, against 9.0 and 8.5. The kernel refused to collapse them at once, so that proves little.
- Real nodes first took 15 to 17 ms. Every day still had its late part, since the quiet time before a merge began anew at each start. I blamed that, but with one part a day they still took 14.7.

## How it is checked

`TestLevelsAreTheSameHoweverFactsAreCutIntoFiles` holds the same facts in seven ways, and compares every answer with the definition, bit for bit. It fails unless questions reach each way of working a level out.
It failed when I broke each of five rules: the bridge, hidden facts, retractions, jitter at an edge, and a hold that reaches back over days.
