# Serving a question: wake-ups, routes and stalls

## The problem

With the scan in place, about half of a question would be everything else. On three nodes with 20,000 machines, that rest should take 2 ms of the level mix, and a whole
small question 1.0 ms. Small questions also had a p99 of 240 ms in calm runs, for no known reason. This follows [what a question costs beside its scan](answer-cost.md).

**The slow small questions are explained, and so is a stall of seconds. Neither aim for processor time is met.** Added up, the changes below save about a sixth of a small question.

## How it was measured

Two clusters of three nodes ran **at the same time** on the same eight cores, one for each build, and got the same questions in an open loop. Each had 20,000 machines and eight days of `running_jobs`.
The host's load was 30 to 110 on 32 cores. One after the other, the same build took from 1.2 to 1.7 ms. Side by side, two copies of one build differed by 2%, so smaller gains cannot be told from nothing.
Each comparison is three runs of 4 s. Profiles are from `perf`, with the kernel.

## What each change gains

| change | small questions, 1,000 a second: ms before; after | elsewhere |
|---|---|---|
| Timer slack, of 250 µs | 1.76, 1.79, 1.76; 1.62, 1.62, 1.62 | |
| the same with 1 ms. We took 500 µs | 1.77, 1.63, 1.64; 1.46, 1.48, 1.50 | The mix 8.0, 8.6, 7.7; 7.2, 7.3, 6.7. Idle: 0.23 cores; 0.16. Nothing at saturation |
| Small questions ignore the homes | 2.25, 2.27, 2.19; 2.13, 2.18, 2.02 | Narrowed later; see below. On six nodes, 13 shards need 2.9 nodes in place of 4.2 |
| The sender writes a small frame itself | nothing that shows | One machine: 0.97, 0.91, 0.83; 0.88, 0.81, 0.81. In one run, a live write 2.47; 2.28. **Loading 491 million readings costs about 2% more:** 36.7, 27.4, 30.9 s; 38.4, 27.9, 31.1 |
| A light scan wakes only the cores that it can fill | 1.66, 1.99, 2.16; 1.62, 1.98, 2.18 | A twentieth fewer thread switches |
| One goroutine for a request, a stack that grows once, and short lists reused | 1.65, 1.90, 1.87; 1.67, 1.82, 1.80 | 46 µs of moving stacks and 35 KB of garbage are gone |
| One goroutine makes and sends an answer of up to 12 MB | nothing | The mix 15.0, 16.6, 14.6; 14.7, 16.3, 14.0. **On idle nodes a weekly answer waits 13 ms in place of 11** |
| Groups from the slices' index, streams shared within a slice, reports ordered by bits | nothing that shows | About 1% of the mix, by the profile |

**Timer slack.** Of a small question's 25 thread switches, 13 were Go's monitor thread, which sleeps 20 µs at a time after each wake of the process. The kernel may end a sleep late by the thread's slack.
A thread inherits that, and can set only its own, and the monitor runs before any Go code. So `lacuna serve` sets it and executes itself again. `AllThreadsSyscall` would do without that, but not in a build with cgo.
The waits did not grow.

**Homes.** I expected the fewest nodes to be the largest gain. But most sites are one slice, and a home's memory is warmer too. With format 3, at 500 a second:

| ms a small question | any replica, for three days and for all totals | always the home |
|---|---|---|
| levels, files cached | 2.10 | 2.23 |
| levels, files dropped from the cache again and again | 2.87 | 2.73 |
| `over`, cached | 3.04 | 3.07 |
| `over`, dropped | 3.97 | 3.68 |

Each is one run. A miss costs more than a message. So only a question about the last three days ignores the homes, since every replica can keep those cached.

## What did not pay

| tried | result |
|---|---|
| Huge pages under the program's code, by `MADV_COLLAPSE`. Parsing a URL takes 16 µs in a node, so I suspected the address tables | 1.71, 1.63, 1.73; 1.69, 1.64, 1.69 |
| A build guided by the profile of both mixes | 1.66, 1.62, 1.62; 1.70, 1.64, 1.63, and nothing for the mix |
| Parsing and merging a wide question without a heavy worker | label questions 28.0, 26.5, 23.6; 28.2, 25.8, 24.0 |

Each was a flag or a few lines, and none is committed.

## What remains

With 90 days, six askers and a load of 46, in µs. The files were on a tmpfs, where every read counts as a wait for the disk, which adds to the waking.

| | a small level question | the level mix |
|---|---|---|
| waking: Go's scheduler and monitor | 200 | 1,300 |
| barriers and messages | 140 | 650 |
| HTTP and its socket | 200 | 550 |
| parsing, planning, routing and merging | 130 | 550 |
| snapshots | 65 | 550 |
| reports and their holes | 110 | 400 |
| text | 120 | 780 |
| ticks, garbage and the rest | 110 | 1,100 |
| **all but the scan** | **1,080** | **5,900** |
| the scan and finishing its cells, at that time | 630 | 18,300 |

In the quietest minute, a whole small question took 1.09 and 1.17 ms on eight days. A program that only passes a barrier and sends 150 KB took 0.37 to 0.45, so the first three rows are near their floor.

- Two of a question's wakes are waste, at about 30 µs each. One is the hand-over from the scan to the request's goroutine, which lets a hedge outrun a hung disk. The other is in `net/http`.
- A report's text takes 50 ns alone and 110 in a node, as in the prototype. Writing it on the replica lost [before](answer-cost.md).
- A snapshot takes 140 ns a source, and counting holes for `over` 300. Both wait for memory: the source, its tree's root, the children and a leaf each lie elsewhere.
  Keeping a slice's timelines side by side might halve that. Reports from the files alone would need a second way for late data. Neither was built.

## The p99 of 240 ms

We ran 4ed53717 with too little memory for its caches: 10,000 machines, two metrics, 45 days, two cores and 700 MiB a node, and 150 level questions a second. The files were in memory. Each scan logged its times.

| two runs | | |
|---|---|---|
| p99 of small questions, ms | 393 | 195 |
| scans of up to a day that took over 50 ms | 117 | 94 |
| those of them that waited over 25 ms for a worker | 108 | 83 |
| longer scans that ran as light; as heavy | 1,588; 35 | 1,542; 19 |
| the light ones' expected ms; real ms | 2.8; 22 | 2.8; 21 |

**A job's class came from its cost with warm caches.** Wide questions that missed them ran on the light workers, and small ones queued behind those. My first guess was the rule by which light jobs yielded to starved
heavy ones. It never acted in the first run, and was switched off in the second. This was not repeated at full size, where the disk may add its own waits.

Now a question is wide by its selection, and there is no cache to miss. With 20,000 machines, 90 days and two cores a node, 58% busy, the p99 was 11 ms, and none of 2,411 small scans took over 15.
With 10,000 machines and five metrics, through a storm, a kill, a cold return and a freeze, it was 21 ms.

## A stall of seconds at a freeze

In an overload, the few small questions that reached a node just as it froze took 0.4, 0.8, 2.0 and 3.9 s. The nodes were not the cause. After a 429, the Go client pays for a second copy from its budget
of retries, and the refused wide questions kept that empty. A call that leaves a silent node may now borrow, and the refused ones wait until that is repaid. In the same run the longest stall was then 169 ms.
