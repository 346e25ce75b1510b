# The floor of a question outside its scan

## The problem

A small question took 1.9 ms on the headline's nodes, and must take 1.0. [Two](answer-cost.md) [passes](serving-questions.md) had tuned all that is not the scan.
This one looked for a design that removes it. **It found none, and the aim is not met.**

Three nodes had 10,000 machines for 90 days, on eight shared cores of a Zen 5. Profiles are from `perf`, with the kernel, and six askers.

| % of all nodes' time | small, levels | small, `over` | the level mix |
|---|---|---|---|
| the scan, with its snapshots and reports | 38 | 46 | 60 |
| Go's scheduler and monitor | 15 | 14 | 9 |
| barriers and messages | 11 | 11 | 8 |
| HTTP and its socket | 12 | 11 | 5 |
| text | 7 | 5 | 6 |
| parsing, planning, routing, merging and ordering, on all nodes | 10 | 9 | 6 |
| stacks, ticks, the collector and the rest | 7 | 4 | 6 |

**A wrong guess** was that plans over every source cost much. Whole slices lend their lists, so selecting takes 0.4% of the mix on the asked node, and cutting tasks 0.9% on the replicas. The collector takes 0.6%.

## What whole mechanisms cost

Before designing anything, I took each out, promises and all. Two clusters ran side by side at 1,000 small level questions a second, twice. Two copies of one build differed by 1 and 10%.

| taken out | ms with; without | what it is there for |
|---|---|---|
| the barrier | 1.68, 1.56; 1.47, 1.37 | every acknowledged reading is in the answer |
| the goroutine and the ticker of a sole share | 1.62, 1.63; 1.57, 1.60 | a hedge outruns a hung disk |
| homes, for older days too | 1.38, 1.39; 1.30, 1.39 | the files fit the cache |
| all three | 1.47, 1.38; 1.26, 1.12 | |
| Go's spare threads | 1.68, 1.70; 1.62, 1.57 | nothing waits behind a wide question |

So giving up all three would save under a fifth, where half is needed. None of these builds is committed, since each was a line that breaks something. What else is outside the scan is some fifty steps of under 1% each,
which run on cold caches: no caller of the allocator has over 0.2%. A small question can reach 1.0 ms only if its scan, and the 65 KB of holes and cells in its mean answer, cost next to nothing.

## What did gain

| change | before | after |
|---|---|---|
| [tiny steps of wide questions run at once, and a scan takes no empty turns](wide-waits.md): the level mix side by side, ms | 8.67, 9.55, 7.53 | 8.28, 9.34, 7.45 |
| the same: thread switches a question | 58, 57, 57 | 53, 54, 52 |
| `numzip` slices its words with both ends, which spares a mask for each: a weekly answer, ms | 2.63, 2.48, 2.80, 2.47 | 2.17, 2.28, 2.44, 2.35 |

Go's own profiles give `asyncPreempt` 2 to 3% of a busy node. By `perf`, all signals and preemptions together take 0.2%, so there is nothing to gain.
