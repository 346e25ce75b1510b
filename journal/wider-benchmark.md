# Rules, dashboards, relays and terms in the benchmark

**The problem.** The headline asks plain streams questions that never repeat. Real users mostly repeat PromQL with a sliding range, feed through relays, and change their machines.
Totals that are kept, or caches, could make the headline fast and leave all that slow, or stale. So these were measured before any speed work.

## Checking an answer while the past changes

The simulator's oracle knows a settled archive. The standing mix fills holes and voids, retires and relabels machines as it asks.

| option | verdict |
|---|---|
| Compare `stored` with what was acknowledged | PromQL's answers have no `stored` |
| Model `missing` for any set of acknowledged readings | It is a second copy of the archive's arithmetic of holes |
| Ask each question again after the run | That shows nothing of what was stale at the time |
| **Hold the lower bound to the readings that were acknowledged before the question** | No simulated reading is negative, so each one raises the lower bound of a total, a sum of means or a peak. It needs only `lower`, so it serves every interface |

A change that is under way may or may not show, so such a cell is passed over: 37 of 14,849 in a trial. Late readings and changes go to different machines, so that no late reading is refused as voided.

**Wrong guesses.** The first checker called 1,647 answers wrong, and all were its own fault. A subquery's window has its end and not its beginning, by one millisecond, which shows in the seventh digit. A range leaves out steps that have not settled.
With two terms, a complete term has no report, so a machine's `stored` is not that of its one report. And with an interval, the cells' `missing` can add up to less than the answer's: each count is the lesser of two upper bounds.
That last one showed once at full size, as 4 against 5 where one reading was lost, in the first run of the later commit below. It was explained by reading the code, and not replayed.

## 448d370c, and the first part of the fixes

Six nodes of four cores and 8 GiB held 40,000 machines for eight days, on an AMD EPYC with 32 cores. The programs took turns, with other questions in each run and `--count 300`.
789ff368 has the first fixes, and none for speed. The host was crowded in the first two rounds: its processors waited for 338 to 439 s a run, against 4 and 7 s in the third.

| the standing mix, 2,000 a second, none failing | 448d370c | 789ff368 |
|---|---|---|
| processor ms a question, with the writes | 5.68; 6.61; 4.97 | 6.27; 6.65; 5.57 |
| p99 of a rule, ms | 31; 82; 20 | 101; 69; 22 |
| of a panel | 59; 122; 47 | 145; 117; 45 |
| of all sites' week | 341; 475; 221 | 782; 463; 254 |
| of a live write | 49; 126; 26 | 138; 103; 31 |

The later commit cost more in each round, by 1 to 12%. That is within the earlier one's range, and has not been looked into.

| processor ns for a reading | 448d370c | 789ff368 |
|---|---|---|
| whole sites | 0.91; 0.81; 0.86 | 1.09; 1.34; 0.95 |
| some racks of each site | 0.84; 1.16; 0.69 | 0.75; 1.24; 0.90 |
| some machines of each rack | 1.98; 1.24; 1.33 | 1.96; 2.11; 1.24 |
| a list of 200 machines | 26; 31; 26 | 33; 55; 30 |

These are means of a day to a week, with each question's fixed cost and its reports. Cutting across racks costs less than we expected, and a scattered list far more.

| 448d370c, one run on the crowded host | levels, ms | times | `over`, ms | times |
|---|---|---|---|---|
| small integers | 26 | | 27 | |
| relayed | 174 | **6.7** | 189 | 7.1 |
| every machine begins a term | 34 | 1.3 | 388 | **14.6** |
| unrounded floats | 81 | 3.1 | 460 | 17 |

So relayed data, which most real sites have, is the largest gap for level questions.
