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

## Checked again, at 5a1dacd

Since those runs the scan, the level totals, the return of fenced-out replicas, the peers' connections and the log's syncs had all changed.
These promises were added:

| promise | judged by |
|---|---|
| holes that the scan infers, and level totals, give the contract's figures | `lacuna check`, the second judge and `lacuna bench` |
| with an `interval` or a retraction, `missing` covers what is absent, and neither it nor `in_tail` grows | a third judge |
| an expression's bounds contain its true value and only narrow, in eight forms | the third |
| a calendar's buckets have the right edges in three zones, and keep P1 to P6; the availability report brackets the time on | the third |
| a site's token sees no other site, works at once, and gets no answer once revoked | the third |
| a shard returns with any two sound replicas; a padded log survives power loss | all, through the faults |
| the first version's folders give the same answers through a conversion | a comparison with the first version's answers |

The third judge is like the second, and is not kept either. Cells, readings that wait, and the shedding of an overload were not exercised.

Three clusters ran side by side with TLS, and their clients had hosts 20 ms away. The first two had six nodes of four cores, a paced
backlog throughout, and 100 questions a second of both mixes. Each run was made once.

| run | faults |
|---|---|
| network and power, 590 s, 2.4 billion readings | a node cut off both ways, and each way alone; halves, in which P7 was not judged; one link cut; 5% loss on all, and 30% on one; a link with delay, reordering and doubles; a disk of 20 operations a second; a freeze of 40 s; power loss on three nodes in turn, on two at once, and three times on all |
| processes and disks, 590 s, 0.5 billion | a join beside a kill; a wipe; a drain beside an old disk; a rolling restart; a full disk, and a restart on it; a flipped bit in a day file, and in Raft's; a hung disk; clocks 4 minutes and 20 hours ahead; a freeze; a return through one survivor; a stop just after a death; a kill of all; a dead node removed |
| conversion, 110 s, 1.2 billion | three nodes of two cores start on the first version's folders. Power is lost six times before the conversion ends, five of them on all nodes, the first a moment after the start |

| | network and power | processes and disks | conversion |
|---|---|---|---|
| `lacuna check`: answers | 80,035 | 83,301 | 5,954 |
| facts acknowledged | 205,295 | 219,793 | 18,377 |
| cells against the true value or level | 4,887,810 | 5,649,155 | 192,509 |
| violations | **6, of P7** | 0 | 0 |
| second judge: cells | 734,674 | 792,448 | |
| third judge: cells and points | 241,584 | 252,769 | 45,247 |
| uses of a revoked token, none answered | 3,976 | 5,600 | 1,208 |

The second judge's one complaint was that it could not read back through the node that had been removed. The third's were all of P6, as below.
During and after the conversion, 149 answers with 8.3 million figures equalled the first version's. An earlier conversion passed `lacuna check` too, but
its comparison was void, because the check's agents had joined the totals.

| finding | outcome |
|---|---|
| P4: `missing` grew where a gap met an interval or a retraction. Found by reading, before the runs | fixed; see [unnumbered-data.md](unnumbered-data.md#how-to-count) |
| P6: `over` bounds widen when a reading arrives beside a tail in its interval, or in retracted time | left, and stated in the manual. Taking a stored reading to use up its interval would be unsound for any source that jitters |
| P7, five times: after a power loss on all nodes, five `Producer`s waited 64 s for writes that were in flight. The nodes were ready after 17 s | **open.** Nothing was lost. By reading: the attempt's connection is silently dead, the restarted node answers probes, so the call stops hedging until a producer's keep-alive of a minute ends it |
| P7, once: the node that lost 30% of its packets gave a 503 after 4.8 s | **open.** It was not named as down, and its connections timed out |
| seeds 1 to 100,000: 84421 failed | the test was wrong. A fast clock had fenced the peer out before the stop, which without a witness is a documented wait (6aa01ac) |
| the model's `holds/resignation-twice-W0-O1-R1-X0-F2`, which had never been run to its end, discards a good disk at depth 17 | **open**, and not traced. It needs two resignations, an old disk and a restart |

`lacuna bench` compared 112,518 of its answers with the truth, and none was wrong. Of the model's 145 cases outside `vast/`, 118 gave the expected
result, one did not, six were stopped after 330 s, and 20 were not finished or not reached.
