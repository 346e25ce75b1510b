# Mending what was left

This follows [Mending the rest](mending-the-rest.md), from d48dd04 on. That commit had 37 scripts of open bugs, and five items without one. [bugs/](bugs) has a file for each bug.

## How it went

Four new testers looked at the cluster, the clients, the operator's tools, and what users see. They found 21 bugs, and none lost a reading that a node had acknowledged. The recorded runs, with about
3.6 million readings and 1,070 resets under faults, had no loss either. Their tester noticed that **the earlier recorders' resets had changed nothing**, since nothing lay ahead, and that their repeated changes of retention were refused for want of a ticket.
With real resets, the record led to a complete minute that turned incomplete.

[Following the manual's procedures as written](procedures-as-tests.md) found two that failed. One, the recovery from a theft, left the thief as the only administrator.

Each group of fixes went to another tester, and so did the repairs that followed. What that taught:

- A repair of availability had bought it with a wrong answer. Giving up an unreadable file at a start let an old disk beside it serve half of the readings. We took [the stop](bugs/old-disk-beside-unreadable-file.md) back.
- Patching cases does not converge. Clocks that go back had four patches in an hour, each with a hole, until [one rule](bugs/clocks-that-go-back-have-one-rule.md) and a seeded test replaced them.
  A reset's stale writes were first fenced out, which left two gaps; recording how far the facts had reached closed them with less code.
- The relay's sums have no such rule. It sees only what a sender passes on, and for most of the cases that are left there are two histories with the same requests and different truths.
  Each choice between them is a hole for one user or a wrong sum for another. We chose the hole wherever there is a sign of doubt, and so drop some sums that f8b9c46 stored.
- A test that was loosened hid a bug. Making `TestFullBufferLeavesAGap` strict again showed that the wrong readings were dropped.
- A wrapper broke a type assertion. Counting reads on top of the disk's reserve kept full disks from expiring. The project's own test caught it, but its author had run only the nearby ones.

**The last repairs had little testing,** since their three testers were cut off for most of their time. Those of resets, restores and the silent list, from 3417bde to bcfa5fe, were only read.
We ran the earlier testers' tools on them at d7d7dc1 instead: the recorder with resets, on five nodes for three minutes (207,433 readings, 12,050 answers, no violation), 1,024 resets beside 48 faults, and catch-up restores of 500 random machines.
The rule for clocks and the stop beside a slow disk got six minutes. The relay's repairs got ten, which showed two new bugs: one fix was [undone](bugs/bare-twin-stops-series-after-restart.md), and the other is listed.
Forty seeds of whole nodes with only faults of clocks showed two old bugs, for which no fix has been tried.

## Changed tests

Testers read the changes that [the last account](mending-the-rest.md#changed-tests) left unread. They found two weaker than they looked, which were tightened, and one slightly weaker, which guards speed only.
They also read the changes made here, and found none weakened without cause. Unread are the relay's story that went with the undone fix, the model's cases below, and two copies of testers' scripts:
one accepts 401 from a node with an old `node.pem`, and one waits longer for a jump to be believed.

## The model

Every `holds` case outside `vast/` that [had not been finished](bugs/sound-disk-discarded.md) was run. None showed a violation. `resignation-one-W1-O0-R1` has 669 million states and `pardon-twice-W0-O1` 555 million, and need `-bits 30`. `resignation-twice-W0-O1` has 1,311 million, and took 15 minutes and over 40 GB at `-bits 31`.
`pardon-one` and `resignation-one` with an old disk and a restart had filled 429 million places by steps 27 and 23, of about 50. They moved to `vast/`, and their runs of up to 22 steps hold, with 131 and 350 million states.
The rest took about an hour and a half on twelve busy cores.

## The outside scripts

At d7d7dc1, 271 of the 279 scripts outside the storms held, some as the copies with an added step, and one more as such a copy in a run of its own. Six are listed open bugs. The set-up of `hold-skips-forgotten-days` fails as before.

All 88 scripts of the first version's bugs were run at d48dd04, and 72 held as they are. Twelve more held with `--accept-pace`, which a first import needs. `relay-source-cap` ran out of time at a load of 130, and held at 95.
Three needed another set-up, and held with it: the restore's `--merge` and vouch, a stand-in for `scontrol`, and four flipped bits at places that fit the new format of Raft's file. Nobody else has read those three copies.

## Tests on a crowded machine

A run of all checks at a load of 200 failed in 14 tests of clusters, whose nodes stood still for many seconds. It ran under `setsid`, and that kernel shares the cores between such groups,
whatever the priorities within them. That may be what starved it, and the earlier runs at such loads; it was not proved. `TestGrowAndShrinkUnderLoadWithCrashes`, one of them, then passed 25 times in a row at a load of 30 to 100.
The same run showed a real flake: a test that weighs the heap counted what earlier tests had left in pools. A later run showed another: a story of the agent read the real clock twice, and
failed when a slot began in between, as the log's times showed. It reads the clock once. That change has had no second reading.

## What the fixes cost

Old and new ran in turn on 32 cores of a shared host. The figures are in the order of the runs.

The whole [headline run](../docs/performance.md#the-headline-run), with 90 days and each program's own `lacuna bench`. No request failed, and no answer was wrong.

| p99, ms | f8b9c46 | d48dd04 |
|---|---|---|
| one site or machine | 19.4, 18.9, 17.4 | 19.8, 18.9, 18.5 |
| one site, a week | 27.7, 41.3, 28.3 | 31.4, 27.8, 30.2 |
| every site, hourly, a week | 111, 148, 158 | 69, 79, 61 |
| the same, until now | 171, 314, 323 | 120, 133, 157 |
| any labels | 83, 77, 197 | 55, 79, 57 |
| every source, 90 days | 395, 377, 418 | 213, 229, 173 |
| a live write, saved | 16.9, 17.2, 15.0 | 16.0, 15.9, 15.8 |
| cores in use | 10.3, 10.0, 9.6 | 9.7, 10.0, 9.4 |

The medians are alike, but the slowest wide questions wait about half as long. We take that for their share of the cores, and did not test it by itself.

| ms | d48dd04 | 614f08f |
|---|---|---|
| `BenchmarkQuestions/level/week/summary` | 1.56, 1.48, 1.48 | 1.58, 1.65, 1.52 |
| `BenchmarkQuestions/level/week/hour` | 1.62, 1.50, 1.42 | 1.51, 1.61, 1.47 |
| `BenchmarkQuestions/week/offset` | 4.26, 4.03, 3.92 | 4.27, 3.85, 4.23 |
| `BenchmarkQuestions/week/holes` | 5.91, 4.98, 5.24 | 4.98, 5.41, 5.46 |
| the relay's `BenchmarkSamples` | 5.88, 5.82, 5.88 | 5.95, 4.98, 5.75 |
| `bench growth` and those benchmarks, in all, s of processor time | 124, 99, 100 | 110, 101, 100 |

Every pair of ranges overlaps. Not measured in turn: the fixes one by one, expressions with their allowance for rounding, and the commits after 614f08f.
