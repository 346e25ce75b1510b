# The promises, checked on separate machines

## The problem

Storage, levels, moves, clocks and the judge of `lacuna check` all changed at once, and had been tested together only in one
process. Some of the judge's rules were also loosened by the author of the test that they failed. So the check was run again on separate
machines, beside a second judge that shares no code with the first or with the archive.

## What is promised

| promise | what a client must see |
|---|---|
| P1 saved | every answer that begins after an acknowledgement counts that reading |
| P2 once | no reading is doubled or invented |
| P3 honest | gaps, tails and counts are exact; a complete cell is the true value; bounds contain it. This holds for `over` and for levels |
| P4 monotonic | for one question, `stored` never falls and `missing` never rises, whichever node answers |
| P5 never silently wrong | a fault may delay or refuse a request, or mark an answer partial, and nothing else |
| P6, P7 | bounds only narrow; requests succeed with one replica of a shard down |
| agents | a slot in which the machine ran has a reading or a hole, never a pause |

## Method

Six nodes ran on virtual machines of two cores, with TLS, tokens and a retention of 90 days. Five founded the cluster, and the sixth
joined. The clients had a machine of their own with a right clock. Three judges watched the same runs:

- **`lacuna check`**, at 150 writes a second, with two real agents, a real relay, imports, and backups that were restored in the end.
- **A second recorder and judge**, written from the stated promises and the manual in Go's standard library, over JSON. It is not kept.
  It fixes the history of 160 sources beforehand, with pauses, readings that come up to a minute late, and readings that never come.
  Of those sources, 40 hold 59 days of the past, which a wrong expiry would delete. It asks through every node, often straight after
  an acknowledgement by another. A cell must lie between the state acknowledged before the question and the state sent before the answer,
  and in over 99% of cells those agree. In the end it reads everything back through each node. It sends no marks and no new epochs.
  To test it, the truth of one record was changed in three ways, and 17 kinds of violation were reported.
- **Two more agents** on machines of their own, in the timetable only. Each published its uptime, which no clock step changes, and logged each value.

| run | faults |
|---|---|
| the timetable, 510 s | a node cut off in both directions, and in each one alone; a split of two from three; power loss on one node, and on all; a kill; freezes of 12 s and 40 s; a join, with another disk wiped 2 s later; a drain, with another disk rolled back 2 s later; a full disk, and a restart on it; four of six clocks a year ahead for 30 s, with a restart; all clocks a year ahead for 20 s; two orderly restarts. The agents lost power, were cut off, frozen and killed, and had their clocks a year ahead |
| the storm, 320 s | 36 faults drawn at random, often two at once: kills, freezes, restarts, full disks, starts with the clock a year ahead, and one node's disk wiped once and rolled back four times. Meanwhile a join, six drains and their undoing, three partitions of up to 38 s, and a backlog of 316 million readings in random order |
| another storm, 320 s | 37 faults from another draw, with three wipes and two rollbacks of that disk, and the same moves and backlog. No partitions, but one node lost 2% of its packets and delayed the rest by 20 to 40 ms. The retention was shortened twice, so days expired |

Only partitions, and a full disk beside a second fault, were named to the judge as outages. The excuse for wrong clocks was given only while all were wrong.

## Results

| | timetable, bddf6ed | storm, d919b01 | another storm, de92cee | timetable, 3cf613a | storm with the two expiries, fd9b0b3 |
|---|---|---|---|---|---|
| `lacuna check`: answers | 69,884 | 42,607 | 42,764 | 70,010 | 42,426 |
| facts acknowledged | 180,835 | 109,549 | 109,718 | 179,158 | 109,145 |
| cells against the true value | 3,203,970 | 1,595,463 | 1,963,968 | 3,084,788 | 1,532,226 |
| cells against the true level | 1,023,701 | 553,934 | 483,825 | 973,266 | 529,425 |
| violations | **2, of P7** | 0 | 0 | 0 | 0 |
| second judge: answers | 47,610 | 29,891 | 31,183 | 46,992 | 30,231 |
| readings acknowledged | 100,666 | 81,856 | 85,450 | 99,573 | 82,259 |
| cells | 620,813 | 378,252 | 396,235 | 611,130 | 386,815 |
| of those, complete | 416,716 | 253,867 | 273,044 | 416,423 | 270,707 |
| listed holes compared | 94,511 | 55,584 | 57,707 | 91,398 | 55,498 |
| pairs of answers, for P4 and P6 | 777,403 | 442,200 | 571,257 | 759,301 | 519,975 |
| violations | 0 | 0 | 0 | 0 | 0 |

The second judge does not judge P7. After each storm, 9 to 20 questions about the backlog agreed with the simulator's truth. The agents on their own
machines logged 1,074 values. None was stored twice or under a wrong slot, and no time in which they ran showed as a pause.

## What was found

| finding | cause | outcome |
|---|---|---|
| P7, twice: in the split, the Go client returned a partial answer although the shard had a quorum | both questions reached past the horizon. The cut-off nodes answered "unavailable". The client asked on, and dropped the error that a sound node gives, 422 `expired`. No figure was wrong | fixed in 23ff4ca. The timetable then passed |
| `lacuna status` called up to three shards "too short to serve" during moves, once with no node down, and no request failed | not traced | **open**: seen again at 3cf613a |
| with no fault in force, `then=p50` with `across=min` over half a million slots, mostly tails, took 3.4 to 4.4 s. Some other questions then waited 2 s | not traced | **open**: not measured again |
| a node that was restarted in order, while a wiped peer rebuilt, left their shards at 503 for about 20 s more | as documented: both count as down, and the sound one waits for the rebuild | no promise broken |
| an agent whose clock jumped could log a value that was neither stored nor in a hole | the agents' judge was wrong. The jump woke the agent, which took a second value in a real slot whose reading was stored | the judge now accepts a second value in such a slot |

## The loosened rules of the judge

| rule | was the old one wrong? | is the new one as strict as the manual? |
|---|---|---|
| `expired` through the Go client does not prove a fact unsaved | yes: an earlier try may have saved it | yes |
| a declaration that took 400 ms may show in a version that another was told | yes: the API promises only a version that holds it | yes |
| with two nodes down, a seat's former holder counts toward the lost quorum | yes: the manual states that wait | **it was not.** It counted every layout since the oldest outage began. It now ends once the shard is whole (eaebde6), and leaves out a holder that was away for 30 s (5e34471). The first two records get the same verdicts under the old rule |
| near a moving horizon, a question may be refused, and a node that was down may save an expired fact | yes: the promises hold within retention | yes |
| with two clocks wrong, declarations, imports and writes of future times may get 503 | only if all clocks jump | **it was not.** While one clock is right, the manual says that nothing changes. The seeded test now gives the excuse only if no member in reach has a right clock (5e34471) |
| a killed agent's last value must lie in a hole | yes: the agent now leaves a gap for time that it missed | yes, and stricter: a pause no longer passes |
| a value that the agent's own log says it gave up on may lie in a hole | yes: the manual makes a late collector a gap | yes. It rests on the agent's word, but a pause or a silent loss still fails |

With the rules on former holders and clocks tightened, 20 seeds of the [test of whole nodes](whole-nodes.md) passed, and so did five runs of the two that CI uses. Runs from 3cf613a on were judged by the tightened rules.

## Not exercised

Expiry at midnight; slow or hung disks; damaged files; `--trust-disk`; two lost disks; replacing a dead node; the
upgrade from the first release; clocks that step behind the true time, or stay wrong long enough to be believed; a restart of all nodes under wrong clocks;
and the full size, since a node held about 100 MB at most, and moves took seconds. Each run was made once for each commit.
